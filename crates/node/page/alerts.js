// How the river stands, in a line, and each rule that is not clear. The node runs the rules, and this only words them.

import { $, ago, aimedAt, arrange, clock, count, freeboard, joined, make, plural, said, some, write } from "./words.js";

const GRAVEST_FIRST = ["Extreme", "Severe", "Moderate", "Minor", "Unknown"];
const NAMED_MAX = 3;

const isRaised = (rule) => rule.answer === "alert" && !rule.is_silence;
const rank = (rule) => 10 * (2 - isRaised(rule) - (rule.answer === "alert")) + GRAVEST_FIRST.indexOf(rule.severity);
const standing = (rules) => rules.filter((rule) => rule.answer !== "clear").sort((a, b) => rank(a) - rank(b));

export function showVerdict(view) {
  const [tone, title, ...sentences] = verdict(view);
  $("#verdict").dataset.tone = tone;
  $("#condition").dataset.tone = tone;
  write("#verdict-title", title);
  write("#condition", title);
  write("#verdict-text", sentences.filter(Boolean).join(" "));
  const trouble = view.isStale && $("#banner-title").textContent;
  document.title = (tone === "bad" || tone === "warn" ? "⚠ " : "") + joined([title, trouble, view.status.valley]);
}

/** Green takes current news, a rule, every rule clear, and no gauge over its level, silent, never heard, suspended or of unknown kinds. */
function verdict({ river, gauges, isRiverOld, riverAt, isStale }) {
  const unknown = ["warn", "The river is unknown"];
  if (!river) return isRiverOld ? [...unknown, "This node cannot say. Try another node's page."] : ["", "Reading the river"];
  const old = isRiverOld && `This view is ${isStale ? "not current" : `from ${ago(performance.now() - riverAt)}`}, and the river may be higher.`;
  const [over, silent] = [gauges.filter((it) => it.isOver), gauges.filter((it) => it.state === "silent")];
  const unheard = gauges.filter((it) => it.state === "unheard");
  const suspended = gauges.filter((it) => it.suspension);
  const unstated = gauges.filter((it) => river.unstated?.includes(it.id)).map((it) => it.name);
  const silence = [
    silent.length > 0 && `${plural(silent.length, "gauge")} silent.`,
    unheard.length > 0 && `${plural(unheard.length, "gauge")} never heard.`,
    suspended.length > 0 && `${plural(suspended.length, "gauge")} suspended.`,
    unstated.length > 0 && `No level from ${some(unstated)}. If none is due, say so with \`tidewatch roster set-gauge --kinds\`.`,
  ].filter(Boolean).join(" ");
  const [raised, doubted] = [standing(river.rules).filter(isRaised), river.rules.filter((it) => it.answer === "unknown")];
  if (raised.length || over.length) {
    const worst = over.reduce((a, b) => (b.excess > a.excess ? b : a), over[0]);
    const levels = worst && `${plural(over.length, "gauge")} over the warning level. The worst is ${worst.name}, ${freeboard(worst)}${worst.suspension ? ", and suspended" : ""}.`;
    return ["bad", raised.length ? `${plural(raised.length, "alert")} standing` : "High water", old, levels, silence, river.fault];
  }
  if (old || river.fault) return [...unknown, old, river.fault];
  if (!river.rules.length) return ["", "No warning levels", "Set `rules` in this node's config, or it cannot tell a flood.", silence];
  const reading = river.is_reading_back && "The node is still reading older entries.";
  if (silence || standing(river.rules).length) {
    return ["warn", "Not all clear", "No gauge is known to be high.", doubted.length > 0 && `${plural(doubted.length, "rule")} cannot tell.`, silence, reading];
  }
  if (reading) return ["", "No alerts so far", reading];
  return ["good", "All clear", "Every rule is clear, and no gauge is over its warning level or silent."];
}

/** A rule holds a gauge for high until it has fallen well under the threshold, so it may count more than the first line does. */
function tally({ level_above: above = null }, high) {
  const held = high.filter((gauge) => above !== null && gauge.level <= above).length;
  const over = high.length - held;
  return [over > 0 && `${plural(over, "gauge")} now`, held > 0 && `${count(held)} back under, but not yet clear`];
}

/** Since when a rule's alerts have stood, and whether anybody has yet to say that they have seen them. */
function heed({ count: all, unacknowledged: unseen, began_ms: began, is_rough: isRough }, { now, hasOfficers }) {
  const since = began && `Since ${clock(began, now)}${isRough ? " or earlier" : ""}`;
  return joined([since, hasOfficers && unseen > 0 && (unseen < all ? `not acknowledged at ${plural(unseen, "gauge")}` : "not acknowledged")]);
}

/** The gauges that keep a rule from being clear. What to do about them is for the nodes' view. */
function doubts(gauges) {
  const [suspended, others] = [true, false].map((is) => some(gauges.filter((it) => Boolean(it.suspension) === is).map((it) => it.name), NAMED_MAX));
  return joined([others && `Too little recent news from ${others}`, suspended && `Suspended: ${suspended}`]);
}

export function alerts(view, choose) {
  const isAimedAt = aimedAt($("#rules"));
  return () => showAlerts(view, choose, isAimedAt());
}

function showAlerts(view, choose, isAimedAt) {
  const { river, sensors, isRiverOld } = view;
  if (!river) return;
  const rules = standing(river.rules);
  const clear = `${count(river.rules.length - rules.length)} of ${plural(river.rules.length, "rule")} ${isRiverOld ? "last seen " : ""}clear`;
  const status = river.status !== "Actual" && `status: ${river.status}`;
  write("#rules-note", river.rules.length ? joined([clear, river.version && `version ${river.version}`, status, river.is_reading_back && "reading back"]) : "This node has no rules");
  const note = () => make("p", { className: "note" });
  const cards = arrange($("#rules"), rules.map((rule) => rule.name), () => make("li", {}, make("h3"), make("p"), note(), make("p", { className: "heed" }), make("ul"), make("div")));
  rules.forEach((rule, at) => {
    const [[title, advice, detail, since, responses, named], isAlert] = [cards[at].children, rule.answer === "alert"];
    const doubted = rule.doubted.flatMap((id) => sensors[id] ?? []);
    cards[at].dataset.tone = isRaised(rule) ? "bad" : "warn";
    write(title, isAlert ? (rule.headline ?? rule.name) : `Unknown: ${rule.name}`);
    write(advice, (isAlert ? rule.instruction : doubts(doubted)) ?? "");
    const severity = isAlert && rule.severity !== "Unknown" && rule.severity;
    const high = rule.high.flatMap((id) => sensors[id] ?? []).sort((a, b) => b.excess - a.excess);
    write(detail, joined([severity, rule.area, rule.condition, ...tally(rule, high)]));
    write(since, isAlert ? heed(rule.standing, view) : "");
    const byIndex = new Map(rule.standing.responses.map((it) => [it.index, it]));
    arrange(responses, [...byIndex.keys()], (index) => make("li", { className: "words" }, ...said(byIndex.get(index), view)));
    const held = isAimedAt ? [...named.children].map(({ key }) => key) : [];
    arrange(named, [...new Set([...held, ...high, ...(isAlert ? [] : doubted)])].slice(0, NAMED_MAX), (gauge) => make("button", { onclick: () => choose(gauge) }, gauge.name));
  });
}
