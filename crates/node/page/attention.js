// All that is wrong with the equipment, in words, the gravest first.

import { $, count, make, nodeName, plural, some, write } from "./words.js";

const ALL_WELL = ["", "The equipment works", "This says nothing of floods, which the river's view shows."];
let shown = "";

export function showConcerns(view) {
  const found = concerns(view).filter(Boolean);
  if (JSON.stringify(found) === shown) return;
  shown = JSON.stringify(found);
  const faults = found.filter(([tone]) => tone).length;
  write("#fault-count", faults ? plural(faults, "fault") : "");
  const items = (faults ? found : [ALL_WELL, ...found]).map(([tone, title, detail]) => {
    const item = make("li");
    item.dataset.tone = tone;
    item.append(make("b", {}, title), make("span", {}, detail));
    return item;
  });
  $("#concerns").replaceChildren(...items);
}

function concerns({ status: { protocol, disk, margin, counts, weak_points: weak }, nodes, sensors, gauges, river, isRiverOld, isStale }) {
  const listed = (tone, names, noun, what) => names.length > 0 && [tone, `${plural(names.length, noun)} ${what}`, some(names)];
  const nodesThatAre = (state) => nodes.filter((node) => node.state === state).map((node) => `node ${nodeName(node)}`);
  const named = (id) => `node ${nodeName(nodes[id] ?? { id })}`;
  const weakPoints = [...weak.nodes.map(named), ...weak.links.map((ends) => `the link from ${ends.map(named).join(" to ")}`)];
  const queue = protocol.shared_queue;
  const gaugesThatAre = (state) => gauges.filter((gauge) => river && gauge.state === state).map((gauge) => gauge.name);
  return [
    isStale && ["bad", "This view is not current", "The river may be higher than it is shown."],
    listed("lie", protocol.equivocating_sensors.map((id) => sensors[id].name), "gauge", "signed two payloads"),
    listed("lie", nodesThatAre("lying"), "node", "caught lying"),
    protocol.journal_lost && ["bad", "This node lost its journal", "For now it counts as a faulty node."],
    disk.damaged_pieces > 0 && ["bad", "This node's log is damaged", `${count(disk.damaged_pieces)} of its pieces must be fetched again.`],
    listed(margin > 0 ? "warn" : "bad", nodesThatAre("silent"), "node", "silent"),
    weakPoints.length > 0 && ["warn", "One loss would cut off the quorum", some(weakPoints)],
    queue && ["warn", "A backhaul or a relay is full", `The log runs slower for it.${queue.nodes.length ? ` It lies on the way to ${some(queue.nodes.map(named))}.` : ""}`],
    !isStale && (isRiverOld || !river) && ["warn", "The gauges are unknown", "The node has not said lately how they report."],
    listed("warn", gaugesThatAre("silent"), "gauge", "silent"),
    listed("warn", gaugesThatAre("late"), "gauge", "late"),
    listed("warn", gaugesThatAre("unheard"), "gauge", "never heard"),
    ...(river?.rules ?? []).filter((rule) => rule.answer === "unknown" && rule.why).map((rule) => ["", `The rule ${rule.name} cannot tell`, rule.why]),
    counts.relayed_peers > 0 && ["", `${plural(counts.relayed_peers, "node")} reached only through others`, "Unless the mesh is built so, a link is dead."],
    listed("", gaugesThatAre("revoked"), "gauge", "with a revoked key"),
    listed("", nodes.filter((node) => !node.isFounder).map((node) => `node ${nodeName(node)}`), "node", "new since the first roster"),
  ];
}
