// Asks the node how things stand, keeps the answers in one `view`, and has each part of the page show it.
//
// The page believes its node, and checks no signature. It is for watching: what acts should follow the log.

import { alarm } from "./alarm.js";
import { alerts, showVerdict } from "./alerts.js";
import { showConcerns } from "./attention.js";
import { chart } from "./chart.js";
import { dag } from "./dag.js";
import { get } from "./fetch.js";
import { list } from "./list.js";
import { map } from "./map.js";
import { nodes } from "./nodes.js";
import { profile } from "./profile.js";
import { shift } from "./shift.js";
import { HOUR, linkedSpan, spanQuery, spans, startOf } from "./span.js";
import { showBanner, summary } from "./summary.js";
import { $ } from "./words.js";

const STATUS_EVERY_MS = 1000;
const READINGS_EVERY_MS = 2000;
/** With the pause before the question, as long as a node goes without a seal before it calls its log stale. */
const UNREACHABLE_MS = 4000;
const HISTORY_MAX = 300;
/** With no news of the river for this long, the page no longer says how it stands. */
const RIVER_OLD_MS = 10_000;
/** The chart turns to a gauge that is so many metres further over its level, and so not back and forth. */
const WORSE_BY = 0.1;
const VIEWS = ["river", "shift", "equipment"];

const isOverdue = (state) => state === "silent" || state === "late";
const view = { status: null, heardAt: performance.now(), history: [], river: null, chosen: null, curve: null };
let parts = [];
/** Since when the node has owed an answer. A browser that puts the page to sleep is not the node's silence. */
let owedSince = null;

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

/** A hidden page asks too, since its tab's title must show a flood. */
async function askRiver() {
  view.riverAskedAt = performance.now();
  const river = await get("page/river.json").catch(() => null);
  Object.assign(view, { hasRiverFailed: !river, riverAskedAt: Infinity });
  if (!river) return;
  Object.assign(view, { river, riverAt: performance.now() });
  for (const [place, gauge] of view.gauges.entries()) {
    [gauge.stateNow, gauge.ageS, gauge.periodS, gauge.level, gauge.warning, gauge.owed, gauge.stateWhenLogged] = river.gauges[place];
    // However old its reading: a gauge may report seldom, or have drowned.
    const isJudged = gauge.level !== null && gauge.warning !== null && gauge.state !== "revoked";
    gauge.excess = isJudged ? gauge.level - gauge.warning : -Number.MAX_VALUE;
    gauge.isOver = gauge.excess > 0;
    gauge.suspension = null;
  }
  for (const [id, officer, untilMs, reason] of river.suspended.filter(([id]) => view.sensors[id])) {
    view.sensors[id].suspension = { officer: view.sensors[officer]?.name, untilMs, reason, seenMs: view.now };
  }
  chartTheWorst();
}

/** Until the viewer chooses. */
function chartTheWorst() {
  const measured = view.gauges.filter((gauge) => gauge.level !== null);
  const worst = measured.reduce((a, b) => ((b.excess - a.excess || b.level - a.level) > 0 ? b : a), measured[0]);
  const isWorse = (other) => (worst.isOver && !other.isOver) || worst.excess > other.excess + WORSE_BY;
  if (worst && (!view.chosen || (!view.hasChosen && isWorse(view.chosen)))) plot(worst, HOUR);
}

async function askShift() {
  if ($("#shift-view").hidden || document.hidden) return;
  const answer = await get("page/shift.json").catch(() => null);
  Object.assign(view, { shift: answer ?? view.shift, hasShiftFailed: !answer });
}

/** A chart comes in parts, oldest first. Once it is whole, only its new readings are asked for. */
async function askCurve() {
  const { curve } = view;
  if (!curve || curve.isAsking || document.hidden) return;
  curve.isAsking = true;
  do {
    const latest = curve.points.reduce((latest, [, time]) => Math.max(latest, Math.min(time, Number.MAX_SAFE_INTEGER)), 0);
    const from = curve.next === null ? "" : `&from=${curve.next}&latest_ms=${latest}`;
    const part = await get(`page/hydrograph.json?sensor=${curve.id}&${spanQuery(curve.span, "span_s")}${from}`).catch(() => null);
    curve.hasFailed = !part;
    if (!part) break;
    if (curve.next !== null && part.corrections !== curve.corrections) {
      Object.assign(curve, { points: [], next: null, isWhole: false });
      continue;
    }
    const replaced = new Set(part.replaced?.map(String));
    const standing = replaced.size ? curve.points.filter(([code, time]) => !replaced.has(`${code},${time}`)) : curve.points;
    const points = standing.concat(part.points).filter(([, time]) => time >= startOf(curve.span, view.now));
    Object.assign(curve.periodsS, part.periods_s);
    curve.isCut ||= part.is_cut;
    Object.assign(curve, { points, next: part.next, isWhole: part.is_whole, corrections: part.corrections });
    if (!curve.isWhole) queueMicrotask(show);
  } while (!curve.isWhole && curve === view.curve);
  curve.isAsking = false;
}

function plot(gauge, span) {
  Object.assign(view, { chosen: gauge, curve: { id: gauge.id, span, next: null, points: [], periodsS: {} } });
  queueMicrotask(show);
  askCurve().then(show);
}

/** The choice is kept in the address, so that it can be sent to a colleague, and Back undoes it. */
function choose(gauge, span = view.curve?.span ?? HOUR, hash = location.hash) {
  const address = `?gauge=${gauge.id}&${spanQuery(span, "span")}${hash}`;
  if (address !== location.search + location.hash) history.pushState(null, "", address);
  followAddress();
}

/** On a phone the chart is far from the lists. */
function reveal(gauge, span) {
  choose(gauge, span, "");
  $("#gauge").scrollIntoView({ block: "nearest" });
}

function followAddress() {
  turnToView();
  if (!view.gauges) return;
  const asked = new URLSearchParams(location.search);
  const [gauge, span] = [view.gauges.find(({ id }) => id === Number.parseInt(asked.get("gauge"), 10)), linkedSpan(asked)];
  const isShown = gauge === view.chosen && spanQuery(span) === spanQuery(view.curve.span);
  if (!gauge && view.hasChosen) view.chosen = null;
  view.hasChosen = Boolean(gauge);
  if (gauge && !isShown) plot(gauge, span);
  if (!gauge && !view.chosen && view.river) chartTheWorst();
  askShift().then(show);
}

function begin(roster) {
  const unknown = { stateNow: "unheard", level: null, warning: null, excess: -Number.MAX_VALUE };
  view.nodes = roster.nodes.map(([url, km, isFounder, name], id) => ({ id, name, url, km, isFounder }));
  view.sensors = roster.sensors.map(([name, km, latitude, longitude], id) => ({ id, name, km, latitude, longitude, ...unknown }));
  view.gauges = view.sensors.filter(({ id }) => !roster.officers.includes(id));
  view.hasOfficers = roster.officers.length > 0;
  parts = [
    alerts(view, reveal),
    alarm(view),
    shift(view, reveal),
    list(view, reveal),
    map(view, choose),
    profile(view, choose),
    spans(view, choose),
    chart(view),
    summary(view),
    nodes(view),
    dag(view),
    () => showConcerns(view),
  ];
  followAddress();
  poll(READINGS_EVERY_MS, askRiver);
  poll(READINGS_EVERY_MS, askCurve);
  poll(READINGS_EVERY_MS, askShift);
}

function turnToView() {
  const wanted = VIEWS.find((name) => location.hash === `#${name}`) ?? "river";
  $("#condition").hidden = wanted === "river";
  for (const name of VIEWS) {
    $(`#${name}-view`).hidden = name !== wanted;
    $(`#to-${name}`).ariaCurrent = name === wanted ? "page" : null;
  }
}

/** Ages run on the node's clock and the time since it spoke, so the viewer's own clock may be wrong. */
function show() {
  view.unheardMs = performance.now() - view.heardAt;
  view.condition = owedSince && performance.now() - owedSince > UNREACHABLE_MS ? "unreachable" : view.status?.condition;
  view.isStale = view.condition !== "healthy";
  view.isRiverOld = view.isStale || view.hasRiverFailed || performance.now() - view.riverAskedAt > RIVER_OLD_MS;
  if (view.condition) showBanner(view);
  if (!view.status) return;

  view.now = view.status.time_ms + view.unheardMs;
  const [sinceSurvey, liars] = [performance.now() - view.riverAt, new Set(view.status.protocol.equivocating_sensors)];
  for (const gauge of view.gauges) {
    gauge.age = 1000 * gauge.ageS + sinceSurvey;
    [gauge.heardMs, gauge.isLiar] = [view.now - gauge.age, liars.has(gauge.id)];
    // While nothing is saved, every gauge falls silent. Only those that were overdue before are to blame.
    const isCutOff = view.isStale && isOverdue(gauge.stateNow);
    gauge.state = !isCutOff ? gauge.stateNow : isOverdue(gauge.stateWhenLogged) ? gauge.stateWhenLogged : "unseen";
    gauge.isOverdue = isOverdue(gauge.state);
  }
  showVerdict(view);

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

turnToView();
addEventListener("popstate", followAddress);
poll(STATUS_EVERY_MS, askStatus);
// A request that hangs must not hold back the banner.
setInterval(() => performance.now() - view.heardAt > 2 * STATUS_EVERY_MS && show(), STATUS_EVERY_MS);
