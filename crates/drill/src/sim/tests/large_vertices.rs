//! Lying authors in a valley whose gauges' allowances permit the largest vertices.

use tidewatch_protocol::vertex::body_bytes_max;

use super::*;

#[test]
fn authors_that_pad_the_largest_vertices_are_dismissed_and_make_no_reading_late() {
    let rest = "
        load = { sensors = 13000, period_ms = 5000 }
        network = { loss = 0.1, uplink_mbit = 20 }
        liars = [{ nodes = 'key:2', act = ['starve'] }]
        expect = { p99_ms = 3000 }";
    let (scenario, mut dismissals) = (scenario(7, 8, rest), 0);
    assert_eq!(body_bytes_max(&scenario.valley(|_| {}).unwrap().roster.params()), 240 << 10);
    let mut count = |scene: Scene| {
        dismissals =
            scene.statuses().fold(dismissals, |most, (_, it)| it.terms.iter().sum::<u32>().max(most));
    };
    let report = run(&scenario, &Options::default(), &mut count).unwrap().report;
    assert!(report.passed && dismissals > 0, "{dismissals} dismissals: {report}");
}
