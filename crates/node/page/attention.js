// All that is wrong with the equipment, in words, the gravest first. A node has no rules, so it cannot judge a level.

import { $, count, freshness, plural, some } from "./words.js";

const ALL_WELL = ["good", "The equipment works", "This says nothing of floods: the page does not know what level is too high."];
let shown = "";

export function showConcerns(view) {
  const found = concerns(view).filter(Boolean);
  if (JSON.stringify(found) === shown) return;
  shown = JSON.stringify(found);
  const make = (tag, textContent) => Object.assign(document.createElement(tag), { textContent });
  const items = (found.length ? found : [ALL_WELL]).map(([tone, title, detail]) => {
    const item = make("li", "");
    item.dataset.tone = tone;
    item.append(make("b", title), make("span", detail));
    return item;
  });
  $("#concerns").replaceChildren(...items);
}

function concerns({ status: { protocol, disk, margin }, nodes, gauges, isStale }) {
  const listed = (tone, names, noun, what) => names.length > 0 && [tone, `${plural(names.length, noun)} ${what}`, some(names)];
  const nodesThatAre = (state) => nodes.filter((node) => node.state === state).map((node) => `node ${node.id}`);
  const gaugesThatAre = (age) => gauges.filter((gauge) => freshness(gauge) === age).map((gauge) => gauge.name);
  return [
    isStale && ["bad", "This view is not current", "The river may be higher than it is shown."],
    listed("lie", protocol.equivocating_sensors.map((id) => gauges[id].name), "gauge", "signed two payloads"),
    listed("lie", nodesThatAre("lying"), "node", "caught lying"),
    protocol.journal_lost && ["bad", "This node lost its journal", "For now it counts as a faulty node."],
    disk.damaged_pieces > 0 && ["bad", "This node's log is damaged", `${count(disk.damaged_pieces)} of its pieces must be fetched again.`],
    listed(margin > 0 ? "warn" : "bad", nodesThatAre("silent"), "node", "silent"),
    listed("bad", gaugesThatAre("silent"), "gauge", "silent"),
    listed("warn", gaugesThatAre("late"), "gauge", "late"),
    listed("warn", gaugesThatAre("none"), "gauge", "with no reading"),
  ];
}
