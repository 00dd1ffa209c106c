// What must be read at a glance: the banner, the header, and the nodes' three figures.

import { colour, easel, line, scale } from "./canvas.js";
import { $, ago, arrange, count, duration, make, nodeName, visit, write } from "./words.js";

/** The promise on the 99th percentile. */
const WAIT_MS_MAX = 3000;
const OTHERS_MAX = 3;
const CONDITIONS = {
  healthy: ["", ""],
  stale: ["bad", "The log is stale"],
  disk_stuck: ["bad", "The disk is stuck"],
  unreachable: ["bad", "No answer from the node"],
  journals_lost: ["bad", "Journals are lost"],
  asking: ["warn", "Waiting for a quorum"],
  catching_up: ["warn", "Catching up"],
  rejoining: ["warn", "Rejoining"],
  joining: ["warn", "Joining the valley"],
  left: ["warn", "This node has left the valley"],
};

export function showBanner({ condition, status, unheardMs, nodes = [] }) {
  const [tone, title] = CONDITIONS[condition] ?? ["bad", condition];
  const unheard = `Nothing for ${duration(unheardMs)}. What you see is old. Try another node's page.`;
  $("#banner").hidden = condition === "healthy";
  $("#banner").dataset.tone = tone;
  write("#banner-title", title);
  write("#banner-text", condition === "unreachable" ? unheard : status.summary.replace(`${title}: n`, "N").replace(`${title}: `, ""));
  // The next nodes in turn, since this one's word on which of them are well is what is in doubt.
  const others = [...nodes.slice(status?.node + 1), ...nodes].filter(({ id }) => id !== status.node);
  arrange($("#others"), [...new Set(others)].slice(0, OTHERS_MAX), (node) => make("button", { onclick: () => visit(node) }, `Try node ${nodeName(node)}`));
  const { log_size, sealed_size } = status?.protocol ?? {};
  Object.assign($("#catch-up"), { hidden: condition !== "catching_up", max: sealed_size || 1, value: log_size ?? 0 });
}

export function summary(view) {
  const repaintWaits = easel($("#waits-history"), (pen, width, height) => {
    const waits = view.history.flatMap(({ p99 }) => p99 ?? []);
    const [x, y] = [scale(0, waits.length - 1, 1, width - 1), scale(0, Math.max(...waits) * 1.2, height - 1, 1)];
    line(pen, [[0, height - 0.5], [width, height - 0.5]], colour.line);
    line(pen, waits.map((wait, at) => [x(at), y(wait)]), colour.water, 1.5);
  });
  return () => {
    const { status } = view;
    write("#valley", status.valley);
    const node = nodeName({ id: status.node, name: status.name });
    write("#viewpoint", `as node ${node} sees it · up ${duration(status.uptime_ms)} · version ${status.version}`);
    showLog(view);
    showMargin(view);
    showWaits(view);
    repaintWaits();
  };
}

function tile(id, figure, note, tone = "") {
  write(`#${id} b`, figure);
  write(`#${id} .note`, note);
  $(`#${id}`).dataset.tone = tone;
}

function showLog({ status, history, unheardMs, isStale }) {
  const [then, now] = [history.at(-10) ?? history[0], history.at(-1)];
  const rate = Math.max((1000 * (now.size - then.size)) / (now.at - then.at) || 0, 0);
  const sealed = `sealed ${ago(status.seal_age_ms + (isStale ? unheardMs : 0))}`;
  tile("log", count(status.log_size), isStale ? `last ${sealed}` : `${count(rate)} a second · ${sealed}`, isStale ? "bad" : "");
}

function showMargin({ status: { margin, nodes, quorum, protocol }, condition }) {
  // Voters that hang on one relay make the margin less than their count does.
  const voting = margin < 0 ? quorum + margin : Math.max(protocol.voters.length, quorum + margin);
  const atMost = margin < 0 ? "at most " : "";
  const tone = margin < 0 ? "bad" : margin <= (nodes - quorum) / 3 ? "warn" : "good";
  if (condition === "unreachable") tile("margin", "?", "The node does not say");
  else tile("margin", count(margin).replace("-", "−"), `${atMost}${count(voting)} of ${count(nodes)} vote · the quorum is ${count(quorum)}`, tone);
  $("#quorum-live").style.width = `${(100 * voting) / nodes}%`;
  $("#quorum-mark").style.left = `${(100 * quorum) / nodes}%`;
}

/** Waits are of entries that were saved, so while none is they would flatter. */
function showWaits({ status: { waits, protocol }, isStale }) {
  const waiting = `${count(protocol.waiting)} waiting here`;
  if (isStale) tile("waits", "?", `No new seal · ${waiting}`, "bad");
  else if (!waits) tile("waits", "–", "No entry came to this node in the last minute");
  else tile("waits", duration(waits.p99_ms), `median ${duration(waits.p50_ms)} · ${waiting}`, waits.p99_ms > WAIT_MS_MAX ? "warn" : "");
}
