use super::*;

const LEAST: &str = "name = 'least'\nnodes = 10\nseconds = 20\n[load]\nsensors = 40\n";

fn refusal(extra: &str) -> String {
    Scenario::parse(&format!("{LEAST}{extra}"), &Overrides::default()).unwrap_err().to_string()
}

#[test]
fn every_shipped_scenario_parses_and_survives_being_written_out() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let files: Vec<_> = [folder.join("known-issues"), folder.join("mesh"), folder]
        .iter()
        .flat_map(|folder| folder.read_dir().unwrap())
        .map(|file| file.unwrap().path())
        .filter(|path| path.is_file())
        .collect();
    assert!(files.len() >= 8);
    for file in files {
        let scenario = Scenario::read(&file, &Overrides::default()).unwrap();
        assert_eq!(Scenario::parse(&scenario.to_toml().unwrap(), &Overrides::default()).unwrap(), scenario);
    }
}

#[test]
fn keys_left_out_take_their_defaults() {
    let scenario = Scenario::parse(LEAST, &Overrides::default()).unwrap();
    assert_eq!((scenario.seed, scenario.load.period_ms, scenario.load.values), (1, 2000, 2));
    assert_eq!((scenario.network.delay_ms, scenario.network.jitter_ms), ([5.0, 25.0], 5.0));
    assert_eq!(scenario.expect, Expect::default());
    assert_eq!([0, 3, 4, 39].map(|sensor| scenario.home(sensor)), [0, 0, 1, 9]);
}

#[test]
fn overrides_replace_keys_and_are_named() {
    let overrides = Overrides { nodes: Some(100), seed: Some(9), ..Overrides::default() };
    let scenario = Scenario::parse(LEAST, &overrides).unwrap();
    assert_eq!((scenario.nodes, scenario.seed, scenario.faults()), (100, 9, 33));
    assert_eq!(scenario.overridden, ["nodes", "seed"]);
}

#[test]
fn nonsense_is_refused_by_name() {
    let event = |rest: &str| format!("[[event]]\nat = 1\n{rest}");
    for (extra, word) in [
        ("colour = 1".into(), "colour"),
        ("values = 17".into(), "values"),
        ("[network]\nloss = 1.5".into(), "loss"),
        ("[network]\nloss = nan".into(), "loss"),
        ("[network]\nsites = 11".into(), "sites"),
        ("[network]\nbackhaul_mbit = 5".into(), "`sites`"),
        ("[network]\nneighbours = 0".into(), "neighbours"),
        ("[expect]\nbackhaul_mbit = 5".into(), "sites"),
        (event("do = 'weather'\nnodes = 1\nsites = 2"), "`sites`"),
        ("[load.link]\nloss = 2".into(), "loss"),
        ("[load.link]\ndelay_ms = [70, 30]".into(), "delay_ms"),
        ("[load.link]\ncorrupt = 0.1".into(), "corrupt"),
        ("[expect]\nlink_bytes_per_reading = 1".into(), "[load.link]"),
        ("[expect]\np98_ms = 1".into(), "p98_ms"),
        ("[[liars]]\nnodes = 'f'\nact = ['late']\n[[liars]]\nnodes = 1\nact = ['twin']".into(), "4 liars"),
        (event("do = 'kill'\nnodes = 1\nage = 3"), "`age`"),
        (event("do = 'weather'\nnodes = 1\nlos = 0.1"), "`los`"),
        (event("do = 'roll-back'\nnodes = 1"), "age"),
        (event("do = 'kill'\nnodes = 'reach:0.5-0.2'"), "names no nodes"),
        (event("do = 'kill'\nnodes = 1\nevery = 2"), "`times`"),
    ] {
        assert!(refusal(&extra).contains(word), "{extra}: {}", refusal(&extra));
    }
}

#[test]
fn shares_round_as_written_not_as_floats_do() {
    assert_eq!(Choice::Reach(0.07, 0.55).stretch(100), Some(7..55));
    assert_eq!(Choice::Reach(0.2, 0.45).stretch(7), Some(2..4));
    assert_eq!(Choice::Percent(32.3).count(1000, 0), 323);
    assert_eq!(Choice::Percent(25.0).count(7, 0), 1);
}
