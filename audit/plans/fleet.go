package plans

// fleet takes a gateway through an outage of over a minute, in which it must keep all that its devices send.
func (r *Run) fleet() {
	r.stage("calm", timely, 25000, nothing)
	hit := r.victims(r.spare + 1)
	r.stage("killing", free, 1000, func() { r.Kill(hit...) })
	r.stage("f + 1 killed", outage, 70000, nothing)
	r.stage("they return, one of them empty", free, 15000, func() { r.Start(hit...); r.mended(); r.SwapDisks(hit[:1], empty); r.mended() })
	r.stage("20% loss", timely, 15000, func() { r.SetWeather(lossy) })
	r.blackout("blackout", fair, 1)
}
