//! A report in a few lines, for the terminal.

use std::fmt::{self, Display, Formatter};

use super::{NEVER_MS, NodeCost, Percentiles, Readings, Report};
use crate::record::Millis;

impl Display for Report {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let Self { name, kind, nodes, sensors, seconds, seed, .. } = self;
        writeln!(out, "{kind} {name}: {nodes} nodes, {sensors} sensors, {seconds} s, seed {seed}")?;
        if !self.overridden.is_empty() {
            writeln!(out, "  changed   {}", self.overridden.join(", "))?;
        }
        for note in &self.notes {
            writeln!(out, "  note      {note}")?;
        }
        let Readings { signed, saved, per_s } = self.readings;
        writeln!(out, "  readings  {saved} of {signed} saved, {per_s} a second")?;
        writeln!(out, "  saved     {}", self.saved_ms)?;
        writeln!(out, "  seen      {}", self.seen_ms)?;
        if let Some(ages) = self.view_age_ms {
            writeln!(out, "  view age  {ages}")?;
        }
        if let Some(it) = self.followers {
            writeln!(out, "  followed  {}, on {} kbit/s", it.reached_ms, it.kbit_per_s)?;
            writeln!(out, "  their age {}", it.view_age_ms)?;
        }
        if let Some(breakdown) = &self.breakdown {
            writeln!(out, "{breakdown}")?;
        }
        write!(out, "  worst     p99 {}, stall {}", Wait(self.worst_p99_ms), Wait(self.longest_stall_ms))?;
        if self.lying_home_ms > 0 {
            write!(out, ", lying homes add {}", Wait(self.lying_home_ms))?;
        }
        if let Some(seconds) = self.catch_up_s_max {
            write!(out, ", catch-up {}", Wait((seconds * 1e3).round() as Millis))?;
        }
        if let Some(recovery) = self.recovery {
            write!(out, "\n  recovery  {recovery}")?;
        }
        if let Some(bytes) = self.link_bytes_per_reading {
            write!(out, "\n  a gauge   {bytes:.0} bytes a reading on its link")?;
        }
        writeln!(out, "\n  a node    {}", self.node)?;
        if let Some(cores) = self.cores_per_node {
            write!(out, "  machines  {cores:.2} cores a node, {:.0}% busy", self.host_cpu_busy * 100.0)?;
            if let Some([median, worst]) = self.timing.as_ref().map(|it| it.stolen_percent) {
                write!(out, ", {median:.0}% withheld by their hosts (worst {worst:.0}%)")?;
            }
            writeln!(out, ", events up to {} late", Wait(self.events_late_ms))?;
        }
        let NodeCost {
            uplink_dropped_kb_per_s: up,
            uplink_dropped_kb_per_s_max: up_max,
            downlink_dropped_kb_per_s: down,
            ..
        } = self.node;
        if up_max > 0.0 || down > 0.0 {
            writeln!(
                out,
                "  overflow  its uplink drops {up} kB/s (worst {up_max}), its downlink {down} kB/s"
            )?;
        }
        if let Some((offered, dropped)) = self.backhaul_mbit_max.zip(self.backhaul_dropped_mbit_max) {
            writeln!(out, "  backhauls are offered up to {offered} Mbit/s, and drop up to {dropped}")?;
        }
        if let Some(routers) = self.routers {
            writeln!(out, "  routers   {routers}")?;
        }
        if !self.faults.is_empty() {
            let faults: Vec<_> = self.faults.iter().map(|(name, count)| format!("{name} {count}")).collect();
            writeln!(out, "  faults    {}", faults.join(", "))?;
        }
        for violation in &self.violations {
            writeln!(out, "  VIOLATED  {violation}")?;
        }
        write!(out, "{}", if self.passed { "PASSED: every promise and expectation held" } else { "FAILED" })
    }
}

impl Display for Percentiles {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let [p50, p99, p999, max] = [self.p50, self.p99, self.p999, self.max].map(Wait);
        write!(out, "p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}")
    }
}

impl Display for NodeCost {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        write!(out, "sends {:.0} kB/s (busiest {:.0})", self.sent_kb_per_s, self.sent_kb_per_s_max)?;
        write!(out, " in {:.0} packets/s, writes {:.0} kB/s", self.sent_packets_per_s, self.disk_kb_per_s)?;
        write!(out, ", CPU {} ms/s", self.cpu_ms_per_s)?;
        if self.rss_mb_max > 0.0 {
            write!(out, ", holds {} MB at most", self.rss_mb_max)?;
        }
        Ok(())
    }
}

pub(super) struct Wait(pub(super) Millis);

impl Display for Wait {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        if self.0 == NEVER_MS { write!(out, "endless") } else { write!(out, "{} ms", self.0) }
    }
}
