// Asks the node how things stand, keeps the answers in one `view`, and has each part of the page show it.
//
// The page believes its node, and checks no signature. It is for watching: what acts should follow the log.

import { showConcerns } from "./attention.js";
import { chart } from "./chart.js";
import { dag } from "./dag.js";
import { nodes } from "./nodes.js";
import { river } from "./river.js";
import { showBanner, summary } from "./summary.js";
import { $ } from "./words.js";

const STATUS_EVERY_MS = 1000;
const READINGS_EVERY_MS = 2000;
/** With the pause before the question, as long as a node goes without a seal before it calls its log stale. */
const UNREACHABLE_MS = 4000;
const REQUEST_MS_MAX = 15_000;
const HISTORY_MAX = 300;
const CHART_READINGS_MAX = 512;

const view = { status: null, heardAt: performance.now(), history: [], chosen: null, readings: [] };
let parts = [];
/** Since when the node has owed an answer. A browser that puts the page to sleep is not the node's silence. */
let owedSince = null;

async function get(path) {
  // In an outage old readings are all there is, and the banner says so.
  const headers = { "Cache-Control": "max-stale" };
  const answer = await fetch(path, { cache: "no-store", headers, signal: AbortSignal.timeout(REQUEST_MS_MAX) });
  if (!answer.ok) throw new Error(`${path}: ${answer.status}`);
  return answer.json();
}

/** One request at a time, so a slow node is asked less often. A failure shows as old news, in `show`. */
async function poll(ms, ask) {
  for (;;) {
    const pause = new Promise((resolve) => setTimeout(resolve, ms));
    await ask().catch(() => {});
    // Apart from this loop, which must outlive any fault in drawing.
    queueMicrotask(show);
    await pause;
  }
}

async function askStatus() {
  owedSince ??= performance.now();
  const status = await get("v1/status");
  if (view.status && (view.status.network !== status.network || view.status.epoch !== status.epoch)) {
    location.reload();
  }
  const roster = view.status ? null : await get("page/valley.json");
  owedSince = null;
  Object.assign(view, { status, heardAt: performance.now() });
  const moment = { at: view.heardAt, size: status.log_size, p99: status.waits?.p99_ms };
  view.history = [...view.history.slice(1 - HISTORY_MAX), moment];
  if (roster) begin(roster);
}

/** A hidden page asks only for the status, which its tab's title shows. */
async function askReadings() {
  if (document.hidden) return;
  const { sensors, intervals } = await get("page/levels.json");
  for (const gauge of view.gauges) {
    [gauge.time, gauge.level] = sensors[gauge.id] ?? [null, null];
    gauge.interval = intervals[gauge.id];
  }
  show();
  if (view.chosen) await askChart(view.chosen);
  else if (view.highest) choose(view.highest);
}

/** The whole chart may cost the node reads from its disk, so after the first time only its end is asked for. */
async function askChart(gauge) {
  const recent = async (limit) => (await get(`v1/sensors/${gauge.id}/readings?limit=${limit}`)).readings.map((one) => one.reading);
  const last = view.readings.at(-1)?.number;
  let news = await recent(last ? 8 : CHART_READINGS_MAX);
  if (news[0]?.number > last + 1) news = await recent(CHART_READINGS_MAX);
  if (gauge !== view.chosen) return;
  view.readings = [...view.readings.filter((old) => old.number < news[0]?.number), ...news].slice(-CHART_READINGS_MAX);
}

function choose(gauge) {
  Object.assign(view, { chosen: gauge, readings: [] });
  askChart(gauge).then(show, show);
}

function begin(roster) {
  view.nodes = roster.nodes.map(([url, km], id) => ({ id, url, km }));
  view.gauges = roster.sensors.map(([name, km], id) => ({ id, name, km, time: null, level: null }));
  $("#find").addEventListener("input", ({ target: { value } }) => {
    const matches = view.gauges.filter((gauge) => gauge.name.toLowerCase().includes(value.toLowerCase()));
    $("#names").replaceChildren(...matches.slice(0, 20).map((gauge) => new Option(gauge.name)));
    const found = matches.length === 1 ? matches[0] : matches.find((gauge) => gauge.name === value);
    if (found) choose(found);
  });
  parts = [summary(view), river(view, choose), nodes(view), chart(view), dag(view), () => showConcerns(view)];
  poll(READINGS_EVERY_MS, askReadings);
  document.addEventListener("visibilitychange", () => askReadings().then(show, show));
}

/** Ages run on the node's clock and the time since it spoke, so the viewer's own clock may be wrong. */
function show() {
  view.unheardMs = performance.now() - view.heardAt;
  view.condition = owedSince && performance.now() - owedSince > UNREACHABLE_MS ? "unreachable" : view.status?.condition;
  view.isStale = view.condition !== "healthy";
  if (view.condition) showBanner(view);
  if (!view.status) return;

  view.now = view.status.time_ms + view.unheardMs;
  view.gauges.forEach((gauge) => (gauge.age = view.now - gauge.time));
  // However old its reading: a gauge may report seldom, or have drowned.
  const measured = view.gauges.filter((gauge) => gauge.level !== null);
  view.highest = measured.reduce((a, b) => (b.level > a.level ? b : a), measured[0]);

  // The voters are those that the margin counts.
  const { live, voters, banned, authors } = view.status.protocol;
  const [isLive, isVoter] = [new Set(live), new Set(voters)];
  for (const node of view.nodes) {
    node.state = isVoter.has(node.id) ? "signing" : isLive.has(node.id) ? "heard" : "silent";
    node.isAuthor = authors.includes(node.id);
  }
  banned.forEach((id) => (view.nodes[id].state = "lying"));
  parts.forEach((part) => part());
}

poll(STATUS_EVERY_MS, askStatus);
// A request that hangs must not hold back the banner.
setInterval(() => performance.now() - view.heardAt > 2 * STATUS_EVERY_MS && show(), STATUS_EVERY_MS);
