//! The tables of where the time went, for the terminal.

use std::fmt::{self, Display, Formatter};

use super::{Dismissed, Last, Shares, Storm, Timing};

/// The dismissals of correct authors that are listed.
const LISTED_MAX: usize = 12;

impl Display for Timing {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        writeln!(out, "{} rounds, of which {} gave up a slot", self.rounds, self.rounds_with_nil)?;
        self.write_dismissals(out)?;
        self.write_phases(out)?;
        self.write_shares(out)?;
        self.write_legs(out)?;
        self.write_bytes(out)?;
        self.write_series(out)
    }
}

impl Timing {
    fn write_dismissals(&self, out: &mut Formatter) -> fmt::Result {
        let those = |was| self.dismissals.iter().filter(move |it| it.was == was);
        let [correct, away, lying, unknown] =
            [Dismissed::Correct, Dismissed::Away, Dismissed::Lying, Dismissed::Unknown]
                .map(|was| those(was).count());
        let all = self.dismissals.len();
        writeln!(
            out,
            "{all} authors dismissed: {correct} correct and up, {away} away, {lying} lying, {unknown} unknown"
        )?;
        let named = those(Dismissed::Correct)
            .take(LISTED_MAX)
            .filter_map(|it| Some(format!("{} at {:.1} s", it.node?, f64::from(it.at_ms) / 1e3)));
        if correct > 0 {
            writeln!(out, "  the first correct ones: {}", Vec::from_iter(named).join(", "))
        } else {
            Ok(())
        }
    }

    fn write_phases(&self, out: &mut Formatter) -> fmt::Result {
        let columns = |figures: [&dyn Display; 4]| figures.map(|it| format!("{it:>7}")).concat();
        let heads = columns([&"half", &"2/3", &"90%", &"last"]);
        writeln!(
            out,
            "\n{:<24}{:>21}  |{:>28}",
            "ms from the first shard", "the median round", "the slowest tenth"
        )?;
        writeln!(out, "{:>17}{heads}  |{heads}", "nodes")?;
        self.phases.iter().try_for_each(|it| {
            let [median, slow] =
                [&it.median_ms, &it.slow_ms].map(|it| columns(it.each_ref().map(|it| it as _)));
            writeln!(out, "  {:<9}{:>6}{median}  |{slow}", format!("{:?}", it.phase).to_lowercase(), it.nodes)
        })
    }

    fn write_shares(&self, out: &mut Formatter) -> fmt::Result {
        let Last { shares, began_later_ms, nodes, sites, machines } = &self.last;
        writeln!(
            out,
            "\n% of a round         computing  sending  for a core  for peers  in syncs  asked for shards"
        )?;
        for (whose, shares) in [
            ("up to the 90%", &self.shares),
            ("the slowest rounds", &self.slow_shares),
            ("the last tenth", shares),
        ] {
            let Shares { computing, sending, core_wait, peer_wait, syncing, asked } = shares;
            writeln!(
                out,
                "  {whose:<18}{computing:>10.1}{sending:>9.1}{core_wait:>12.1}{peer_wait:>11.1}{syncing:>10.1}{asked:>18.1}"
            )?;
        }
        let late =
            self.timers_late.iter().filter(|it| it.1 > 0.0).map(|(ms, share)| format!(" {ms} ms {share}%"));
        writeln!(out, "timers late by at least:{}", Vec::from_iter(late).join(","))?;
        let list = |all: &[(u16, f64)]| {
            Vec::from_iter(all.iter().map(|(it, share)| format!("{it} ({share:.0}%)"))).join(", ")
        };
        writeln!(
            out,
            "the last tenth to seal saw a round {began_later_ms} ms after the median node, and were most often"
        )?;
        writeln!(out, "  the nodes {}", list(nodes))?;
        if sites.len() > 1 {
            writeln!(out, "  in the sites {}", list(sites))?;
        }
        let on = machines
            .iter()
            .map(|(first, share, stolen)| format!("{first} ({share:.0}%, {stolen:.0}% withheld)"));
        if machines.len() > 1 {
            writeln!(out, "  on the machines from node {}", Vec::from_iter(on).join(", "))
        } else {
            Ok(())
        }
    }

    fn write_legs(&self, out: &mut Formatter) -> fmt::Result {
        let names = ["a node", "offered", "author", "vertex", "closed", "ordered", "sealed", "receipt"];
        writeln!(
            out,
            "\na reading, ms until  {}      all  offers  rounds missed",
            names.map(|it| format!("{it:>9}")).concat()
        )?;
        [("typical", &self.typical_reading), ("the slowest 1%", &self.slowest_readings)]
            .into_iter()
            .try_for_each(|(which, it)| {
                let (legs, all) =
                    (it.all().map(|it| format!("{it:>9}")).concat(), it.all().iter().sum::<u32>());
                writeln!(out, "  {which:<19}{legs}{all:>9}{:>8.1}{:>15.1}", it.offers, it.rounds_missed)
            })
    }

    fn write_bytes(&self, out: &mut Formatter) -> fmt::Result {
        writeln!(out, "\n{:<24}kB/s a node   Mbit/s across the middle: down      up", "kind")?;
        let rows = Vec::from_iter(
            self.bytes.iter().map(|it| (&*it.kind, [it.kb_per_s, it.across_mbit[0], it.across_mbit[1]])),
        );
        let all = ("all", [0, 1, 2].map(|column| rows.iter().map(|it| it.1[column]).sum()));
        for (kind, [sent, down, up]) in [all].into_iter().chain(rows).filter(|it| it.1 != [0.0; 3]) {
            writeln!(out, "  {kind:<22}{sent:>11.1}{down:>33.2}{up:>8.2}")?;
        }
        let Storm { calm_mbit, worst_mbit, worst_at_s, ratio } = self.storm;
        writeln!(
            out,
            "both ways, the worst 2 s had {worst_mbit} Mbit/s from {worst_at_s} s on: {ratio} times the calm {calm_mbit}"
        )
    }

    fn write_series(&self, out: &mut Formatter) -> fmt::Result {
        writeln!(
            out,
            "\nsecond rounds nil dismissed entries  seal  trip patience throttled put off yield for a core  across  most of it"
        )?;
        self.series.iter().enumerate().try_for_each(|(second, it)| {
            write!(
                out,
                "{second:>6}{:>7}{:>4}{:>10}{:>8}",
                it.rounds, it.rounds_with_nil, it.dismissals, it.entries_max
            )?;
            write!(
                out,
                "{:>6}{:>6}{:>9}{:>9.0}%",
                it.seal_ms, it.round_trip_ms, it.patience_ms, it.throttled_percent
            )?;
            write!(out, "{:>8}{:>6.2}{:>10.0}%", it.put_off_ms, it.shard_yield, it.core_wait_percent)?;
            let most = it.most_across_mbit.iter().map(|(kind, mbit)| format!("{kind} {mbit:.1}"));
            writeln!(out, "{:>8.1}  {}", it.across_mbit.iter().sum::<f64>(), Vec::from_iter(most).join("; "))
        })
    }
}
