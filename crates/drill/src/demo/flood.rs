//! The water that the demo's gauges measure: a cloudburst in the hills, and its wave, again and again.

use tidewatch_proof::{Kind, Measurement};

/// Far faster than a real wave, so that one crosses the valley's 100 km while someone watches.
const WAVE_KM_PER_S: f64 = 1.0;
/// The distance from one crest to the next.
const WAVES_APART_KM: f64 = 130.0;
const FIRST_CREST_KM: f64 = 15.0;
const CREST_M: f64 = 3.1;
/// A flood rises fast and falls slowly.
const FRONT_KM: f64 = 6.0;
const TAIL_KM: f64 = 17.0;

/// What a gauge at `km` reads, `seconds` after the demo's start.
pub(super) fn measure(km: f64, seconds: f64) -> Vec<Measurement> {
    let level_m = usual_level_m(km) + wave_m(km, seconds) + rand::random_range(-0.015..0.015);
    let battery_v = 12.6 + 0.2 * km.sin();
    vec![
        Measurement { kind: Kind::LEVEL, exponent: -3, value: (level_m * 1e3) as i32 },
        Measurement { kind: Kind::BATTERY, exponent: -1, value: (battery_v * 1e1) as i32 },
    ]
}

/// The latitude and longitude of a kilometre of the river, which meanders to the east.
pub(super) fn place(km: f64) -> (f64, f64) {
    let north_km = 5.0 * (km / 9.0).sin() + 1.6 * (km / 2.9).cos() - 0.08 * km;
    let east_km = 0.75 * km + 1.5 * (km / 3.7).sin();
    let rounded = |degrees: f64| (degrees * 1e5).round() / 1e5;
    (rounded(55.0 + north_km / 111.0), rounded(-2.7 + east_km / 64.0))
}

/// The river deepens downstream, through pools and shallows.
fn usual_level_m(km: f64) -> f64 {
    0.6 + 0.007 * km + 0.08 * (km / 4.0).sin() + 0.04 * (km / 1.3).sin()
}

fn wave_m(km: f64, seconds: f64) -> f64 {
    let behind_km = (FIRST_CREST_KM + WAVE_KM_PER_S * seconds - km).rem_euclid(WAVES_APART_KM);
    let bell = |distance: f64, width: f64| (-(distance / width).powi(2)).exp();
    CREST_M * (bell(behind_km, TAIL_KM) + bell(WAVES_APART_KM - behind_km, FRONT_KM))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_crest_moves_downstream() {
        let crest_km = |seconds| {
            (0..100).max_by(|&a, &b| wave_m(a.into(), seconds).total_cmp(&wave_m(b.into(), seconds)))
        };
        assert_eq!([0.0, 30.0, 60.0, 130.0].map(crest_km), [15, 45, 75, 15].map(Some));
    }
}
