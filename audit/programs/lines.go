package programs

import (
	"fmt"
	"regexp"
	"strconv"

	"tidewatch/audit/kit"
)

var packedIndex = regexp.MustCompile(`"index": ?(\d+)\.(\d\d?)`)

// withRows moves the decimals of each packed reading's index into a field of their own.
func withRows(line []byte) []byte {
	return packedIndex.ReplaceAllFunc(line, func(field []byte) []byte {
		parts := packedIndex.FindStringSubmatch(string(field))
		return fmt.Appendf(nil, `"index":%s,"row":%d`, parts[1], kit.Must(strconv.Atoi((parts[2] + "0")[:2])))
	})
}
