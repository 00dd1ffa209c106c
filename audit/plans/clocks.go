package plans

import (
	"fmt"

	"tidewatch/audit/valley"
)

// clocks first sets those of a minority alike, which must not move log time. Then all are wrong, and are put right.
func (r *Run) clocks() {
	r.stage("calm", timely, 12000, nothing)
	for _, skew := range []int64{valley.Hour, -30 * valley.Year} {
		r.stage(fmt.Sprintf("a minority is %d s ahead, and f restart", skew), timely, 12000, func() {
			r.SetClocks(0, skew, r.victims((r.Size-1)/2)...)
			r.Restart(r.victims(r.f)...)
			r.mended()
		})
	}
	for _, skew := range []int64{valley.Hour, -valley.Hour, 30 * valley.Year} {
		r.stage(fmt.Sprintf("all are %d s ahead", skew), timely, 20000, func() { r.SetClocks(skew, 0) })
		r.stage("all are put right", timely, 20000, func() { r.SetClocks(0, 0) })
	}
	r.blackout("blackout", fair, 0)
}
