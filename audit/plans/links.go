package plans

import (
	"fmt"

	"tidewatch/audit/kit"
)

// handover keeps cutting off f nodes just after f others have come back, so the quorum needs nodes that have just fetched.
func (r *Run) handover() {
	var hit []int
	for range 2 * r.Spells {
		r.stage("healed, f others deaf", timely, 6000, func() {
			hit = r.victims(r.f, hit...)
			r.SetWeather(fair)
			kit.Sleep(r.below(150))
			r.SetWeather(weather{Deaf: hit})
		})
	}
	r.stage("healed", timely, 1000, func() { r.SetWeather(fair); r.mended() })
}

// behind lets f nodes fall far behind without a restart, and brings them back on the thinnest link that docs/operating.md allows.
func (r *Run) behind() {
	var hit []int
	r.stage("calm", timely, 3000, nothing)
	r.stage("f paused for long", timely, 20000, func() { hit = r.victims(r.f); r.Pause(hit...) })
	r.stage("woken, on thin links", timely, 4000, func() { r.SetWeather(weather{Thin: hit}); r.Wake(hit...); kit.Sleep(500); r.mended() })
	r.stage("f others cut off for long", timely, 20000, func() { hit = r.victims(r.f, hit...); r.SetWeather(weather{Side: hit, Cut: true}) })
	r.stage("healed, on thin links", timely, 4000, func() { r.SetWeather(weather{Thin: hit}); r.mended() })
	r.stage("f others paused", timely, 10000, func() { hit = r.victims(r.f, hit...); r.SetWeather(fair); r.Pause(hit...) })
	r.stage("woken, but deaf", timely, 7000, func() { r.SetWeather(weather{Deaf: hit}); r.Wake(hit...) })
	r.stage("hearing, at 20% loss", timely, 4000, func() { r.SetWeather(weather{Loss: 20, Thin: hit}); r.mended() })
	r.stage("f others deaf for long", timely, 20000, func() { hit = r.victims(r.f, hit...); r.SetWeather(weather{Deaf: hit}) })
	others := r.victims(r.f, hit...)
	r.stage("back on thin links, and at once needed", timely, 8000, func() { r.SetWeather(weather{Loss: 10, Thin: hit}); r.Kill(others...) })
	r.stage("all back", timely, 1000, func() { r.SetWeather(fair); r.Start(others...); r.mended() })
}

// jitter has links whose delay varies from one datagram to the next, and then links that all turn slow.
func (r *Run) jitter() {
	var hit []int
	r.stage("calm", timely, 2000, nothing)
	for range 4 {
		r.stage("150 ms of jitter, 10% loss", timely, 10000, func() { r.SetWeather(weather{Jitter: 150, Loss: 10}) })
	}
	r.stage("the same, f authors killed", timely, 10000, func() { hit = r.victims(r.f); r.Kill(hit...) })
	r.stage("calm, they return", timely, 10000, func() { r.SetWeather(fair); r.Start(hit...); r.mended() })
	r.stage("every link takes 300 ms", timely, 15000, func() { r.SetWeather(weather{Far: r.all}) })
	r.stage("calm", timely, 3000, func() { r.SetWeather(fair); r.mended() })
}

// far puts f nodes behind a satellite, and then f + 1, so that every quorum needs one. Now and then a near author restarts.
func (r *Run) far() {
	for _, count := range []int{r.f, r.f + 1} {
		far := r.all[:count]
		name := fmt.Sprint(count, " far nodes: ")
		r.stage(name+"5% loss", timely, 10000, func() { r.SetWeather(weather{Loss: 5, Far: far}) })
		for range 3 {
			r.stage(name+"an author restarts", timely, 5000, func() {
				hit := r.victims(1, far...)
				r.Kill(hit...)
				kit.Sleep(5000)
				r.Start(hit...)
				r.healthy(hit...)
			})
		}
	}
	r.stage("calm", timely, 3000, func() { r.SetWeather(fair); r.mended() })
}
