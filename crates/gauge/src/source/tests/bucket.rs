//! A logger whose rows are all equal and have no times, so that only what it does to its file tells them apart.

use super::*;

const TIP: &str = "rain=1\n";

#[derive(Debug, Clone, Copy, PartialEq)]
enum Act {
    Tips,
    Renames,
    MovesAway,
    // From here on, another history gives the gauge the same files.
    Downloads,
    DownloadsBesideSnapshot,
    RemovesFirst,
    CopiesAndEmpties,
}

const ACTS: [Act; 7] = [
    Act::Tips,
    Act::Renames,
    Act::Downloads,
    Act::MovesAway,
    Act::DownloadsBesideSnapshot,
    Act::RemovesFirst,
    Act::CopiesAndEmpties,
];

impl Act {
    /// Adds so many tips in this way.
    fn play(self, rig: &mut Rig, count: usize) {
        let (before, more) = (fs::read_to_string(rig.path("rows")).unwrap(), TIP.repeat(count));
        let elsewhere = rig.path(&format!("old/{}", rig.seconds));
        match self {
            Self::Tips | Self::Downloads => {}
            Self::Renames => rig.rotate(false),
            Self::CopiesAndEmpties => rig.rotate(true),
            Self::MovesAway => fs::rename(rig.path("rows"), elsewhere).unwrap(),
            Self::DownloadsBesideSnapshot => fs::hard_link(rig.path("rows"), elsewhere).unwrap(),
            Self::RemovesFirst => fs::remove_file(rig.path("rows")).unwrap(),
        }
        match self {
            Self::Downloads | Self::DownloadsBesideSnapshot | Self::RemovesFirst => {
                rig.download(&(before + &more))
            }
            _ => rig.append("rows", &more),
        }
    }
}

#[test]
fn equal_tips_are_each_stored_once_or_leave_a_gap_where_two_histories_look_alike() {
    for seed in 0..40 {
        let (mut rig, mut random, mut story) = (Rig::new(), StdRng::seed_from_u64(seed), Vec::new());
        fs::create_dir(rig.path("old")).unwrap();
        rig.write("rows", TIP);
        let mut follower = rig.follower("rows");
        rig.catch_up(&mut follower);
        let mut last = rig.stored().pop();
        for _ in 0..12 {
            let (place, count) = (random.random_range(0..ACTS.len()), random.random_range(1..4));
            // A gauge that is away cannot know what a file had gained before it went out of sight.
            let is_restarted = random.random_bool(0.3) && ACTS[place] != Act::MovesAway;
            story.push((ACTS[place], count, is_restarted));
            ACTS[place].play(&mut rig, count);
            if is_restarted {
                follower = rig.follower("rows");
            }
            rig.catch_up(&mut follower);
            let stored = rig.stored();
            let has_gap = last.iter().chain(&stored).any(|it| it == "gap");
            let tips = vec![TIP.trim(); count];
            assert!(
                if ACTS[place] == Act::Downloads {
                    has_gap && stored.iter().skip_while(|it| *it == "gap").eq(&tips)
                } else {
                    stored == tips || place > 3 && has_gap
                },
                "seed {seed}: {stored:?} after {story:?}"
            );
            last = stored.last().cloned().or(last);
        }
    }
}
