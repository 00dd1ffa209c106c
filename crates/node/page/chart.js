// One gauge's hydrograph, with its warning level and its crest. The line breaks where readings are missing.

import { colour, dot, easel, grid, label, line, pointAt, scale, ticks } from "./canvas.js";
import { download, downloadReceipt, get } from "./fetch.js";
import { endOf, startOf } from "./span.js";
import { $, arrange, dayOf, distrust, duration, freeboard, hourOf, joined, metres, momentOf, reporting, write } from "./words.js";

const [LEFT, RIGHT, TOP, BOTTOM] = [56, 12, 12, 20];
const [LEVEL, RAIN] = [1, 2];
/** The kinds of docs/formats.md, from code 1 on. */
const KINDS = [["level", "m"], ["rain", "mm"], ["flow", "m³/s"], ["battery", "V"], ["temperature", "°C"], ["velocity", "m/s"]];
/** The least range that the chart shows, so that a ripple does not look like a flood. */
const RANGE_MIN = 0.5;
/** The radius of the crest's dot. */
const DOT = 4;
/** A total is asked for again only after this long, or after twenty times as long as it took. */
const TOTAL_PAUSE_MS = 5000;
const TREND_MS = 900_000;
const TICK_MINUTES = [1, 2, 5, 10, 15, 30, 60, 120, 180, 360, 720, 1440, 2880, 10_080, 20_160, 80_640, 161_280];
/** A CSV has a row for each of the gauge's periods, or longer steps if those would be more than this. */
const ROWS_MAX = 100_000;
/** A reading that is dated further ahead is from a wrong clock. */
const AHEAD_MS = 60_000;

const kindOf = (code) => KINDS[code - 1] ?? [`kind${code}`, ""];

export function chart(view) {
  const [canvas, kinds, slider] = [$("#chart"), $("#kind"), $("#moment")];
  let [points, unit, warning, periodS, x] = [[], "", null, 0, null];
  /** The reading that the viewer has picked, and on which curve. Until then it is the newest. */
  let picked = {};
  let charted = null;
  /** The kind that the viewer has chosen. It outlasts a curve that is still empty. */
  let wanted = LEVEL;
  const end = () => endOf(view.curve.span, view.now);
  const place = () => (picked.curve === view.curve ? Math.max(points.findLastIndex(isUpToPicked), 0) : points.length - 1);
  const isUpToPicked = ({ time, order }) => time < picked.time || (time === picked.time && order <= picked.order);

  const repaint = easel(canvas, (pen, width, height) => {
    if (!points.length) return;
    const least = points.reduce((least, point) => Math.min(least, point.value), warning ?? Infinity);
    const most = Math.max(crest().value, warning ?? -Infinity);
    const spare = Math.max((most - least) * 0.1, (RANGE_MIN - most + least) / 2);
    const [start, bed] = [view.curve.span.untilMs ? startOf(view.curve.span) : Math.min(points[0].time, view.now - 60_000), height - BOTTOM];
    const lowest = Number(kinds.value) === RAIN ? 0 : least - spare;
    const y = scale(lowest, most + spare, bed, TOP);
    x = scale(start, Math.max(end(), points.at(-1).time), LEFT, width - RIGHT);
    grid(pen, ticks(lowest, most + spare, height / 35), y, LEFT, width - RIGHT, unit);
    markTimes(pen, start, width, height);
    drawWater(pen, y, bed, colour.water);
    if (warning !== null) {
      pen.save();
      pen.clip(new Path2D(`M0 0H${width}V${y(warning)}H0z`));
      drawWater(pen, y, bed, colour.bad);
      pen.restore();
      pen.setLineDash([6, 4]);
      line(pen, [[LEFT, y(warning)], [width - RIGHT, y(warning)]], colour.bad);
      pen.setLineDash([]);
      label(pen, `warning level ${metres(warning)}`, LEFT + 6, y(warning) - 8, "left", colour.text);
    }
    dot(pen, x(crest().time), y(crest().value), DOT, colour.text);
    if (picked.curve !== view.curve) return;
    const { time, value } = points[place()];
    line(pen, [[x(time), TOP], [x(time), bed]], colour.crest);
    dot(pen, x(time), y(value), 5, colour.night, colour.crest);
  });

  const crest = () => points.reduce((a, b) => (b.value > a.value ? b : a));

  function drawWater(pen, y, bed, shade) {
    const [stretches, gapMs] = [[], Math.max(2500 * periodS, 2 * view.curve.span.seconds, 15_000)];
    points.forEach(({ time, value }, at) => {
      if (at === 0 || time - points[at - 1].time > gapMs) stretches.push([]);
      stretches.at(-1).push([x(time), y(value)]);
    });
    for (const path of stretches) {
      line(pen, path, shade, 2);
      pen.lineTo(path.at(-1)[0], bed);
      pen.lineTo(path[0][0], bed);
      Object.assign(pen, { fillStyle: `${shade}30` }).fill();
      dot(pen, ...path.at(-1), 2, shade);
    }
  }

  /** Round times of the viewer's own zone. */
  function markTimes(pen, start, width, height) {
    const fits = (minutes) => (end() - start) / (60_000 * minutes) <= (width - LEFT) / 70;
    const step = 60_000 * (TICK_MINUTES.find(fits) ?? TICK_MINUTES.at(-1));
    const offset = (time) => 60_000 * new Date(time).getTimezoneOffset();
    for (let local = Math.ceil((start - offset(start)) / step) * step; local + offset(local) < end(); local += step) {
      const time = local + offset(local);
      line(pen, [[x(time), TOP], [x(time), height - BOTTOM]], `${colour.line}66`);
      label(pen, local % 86_400_000 ? hourOf(time) : dayOf(time), Math.min(x(time), width - 20), height - 7);
    }
  }

  function trend() {
    const last = points.at(-1);
    const before = points.findLast((point) => point.time <= last.time - TREND_MS) ?? points[0];
    // Each value of rain is an amount, so the difference between two is no trend.
    if (Number(kinds.value) === RAIN || before.time === last.time || view.curve.span.untilMs || view.chosen.state !== "on_time") return "";
    const change = Number((last.value - before.value).toFixed(2));
    return `${change ? `${change > 0 ? "Up" : "Down"} ${Math.abs(change)} ${unit}` : "No change"} in ${duration(last.time - before.time)}`;
  }

  /** The points of a long span are only some of its rows, so the sum is the node's, as in a series. */
  function total() {
    const { curve, now } = view;
    if (Number(kinds.value) !== RAIN || !curve.isWhole) return "";
    curve.total ??= { dueMs: 0, words: "" };
    const known = curve.total;
    const asOf = `${curve.corrections},${points.length},${points.reduce((last, it) => Math.max(last, it.index), 0)}`;
    if (known.asOf !== asOf && performance.now() >= known.dueMs) {
      const [began, until] = [performance.now(), curve.span.untilMs ?? Math.max(now, points.at(-1).time)];
      const asked = table(RAIN, until - 1000 * curve.span.seconds, until, 1000 * curve.span.seconds);
      Object.assign(known, { asOf, dueMs: Infinity });
      get(`${asked}&format=json`).then(
        ([row]) => {
          // A whole sum and a partial one have a column each, and the second's name is the longer.
          const [whole, part] = Object.keys(row).filter((name) => name !== "time").sort((a, b) => a.length - b.length).map((name) => row[name]);
          const partial = Number.isFinite(part) ? `At least ${part} mm by ${momentOf(until)}, since rows may be missing` : "No total";
          known.words = whole === null ? partial : `${whole} mm in all by ${momentOf(until)}`;
        },
        () => Object.assign(known, { asOf: null, words: "The node has given no total" }),
      ).then(() => {
        known.dueMs = performance.now() + Math.max(TOTAL_PAUSE_MS, 20 * (performance.now() - began));
        show();
      });
    }
    return known.words;
  }

  function summarise() {
    const { isWhole, isCut, hasFailed, corrections } = view.curve;
    const state = hasFailed ? "The node has not given the whole chart" : !isWhole && "Reading the log…";
    const cut = isCut && "Older readings are in the archives: ask `tidewatch history`";
    const corrected = corrections === null ? "Raw, since the node cannot read the officers' corrections" : corrections > 0 && "As corrected by officers. The rules see raw values";
    if (!points.length) return state || cut || joined(["No readings in this span", corrected]);
    return joined([state, isWhole && trend(), `Highest ${crest().value} ${unit} at ${momentOf(crest().time)}, by the gauge's clock`, total(), corrected, cut]);
  }

  function show() {
    const { chosen, curve } = view;
    if (!chosen) return;
    write("#gauge-name", chosen.name);
    const now = view.river ? [chosen.level !== null && metres(chosen.level), freeboard(chosen), reporting(chosen), distrust(chosen)] : [];
    write("#gauge-now", joined(now));
    $("#gauge-now").dataset.tone = chosen.isOver ? "bad" : chosen.isOverdue ? "warn" : "";

    const codes = [...new Set(curve.points.map(([code]) => code))].sort((a, b) => a - b);
    arrange(kinds, codes, (code) => new Option(kindOf(code)[0], code));
    if (codes.includes(wanted)) kinds.value = wanted;
    kinds.hidden = codes.length < 2;
    const shown = Number(kinds.value);
    const own = curve.points.filter(([code, time]) => code === shown && time < view.now + AHEAD_MS);
    points = own.map(([, time, value, index], order) => ({ time, value, index, order })).sort((a, b) => a.time - b.time);
    [unit, warning, periodS] = [kindOf(shown)[1], shown === LEVEL ? chosen.warning : null, curve.periodsS[shown]];
    write("#crest", summarise());
    const point = points[place()];
    const words = point ? `${point.value} ${unit} at ${momentOf(point.time)}` : "";
    $("#reading").hidden = !point;
    Object.assign(slider, { max: points.length - 1, value: place(), ariaValueText: words });
    write("#value", words);
    if (charted !== curve) write("#saving", "");
    charted = curve;
    repaint();
  }

  /** In a long span many points lie under the crest's dot, and that is the one meant. */
  function pointNear(at) {
    if (!x || !points.length) return null;
    const off = ({ time }) => Math.abs(x(time) - at);
    const nearest = points.reduce((a, b) => (off(b) < off(a) ? b : a));
    return off(crest()) <= DOT ? crest() : nearest;
  }
  function pick(point) {
    if (!point) return;
    [picked, view.hasChosen] = [{ ...point, curve: view.curve }, true];
    show();
  }
  pointAt(canvas, pointNear, (point) => `${point.value} ${unit}\n${momentOf(point.time)}`, pick);
  canvas.addEventListener("pointermove", ({ buttons, offsetX }) => buttons && pick(pointNear(offsetX)));
  slider.addEventListener("input", () => pick(points[slider.value]));
  $("#receipt").addEventListener("click", () => downloadReceipt(points[place()].index, "#saving"));

  /** The address of the chosen gauge's series, which is corrected if the chart is. */
  function table(code, sinceMs, untilMs, stepMs) {
    const [since, until] = [sinceMs, untilMs].map((ms) => new Date(ms).toISOString());
    // Without its sign, an id may be another gauge's name.
    const [gauges, [kind], raw] = [`+${view.chosen.id}`, kindOf(code), view.curve.corrections === null];
    return `v1/series?${new URLSearchParams({ gauges, kind, stat: code === RAIN ? "sum" : "most", step: `${stepMs / 1000}s`, since, until, raw })}`;
  }

  /** It is there without a chart too, since it reaches into the archives. */
  function downloadTable() {
    const { chosen, curve: { span }, now } = view;
    const code = Number(kinds.value) || wanted;
    const [[kind], period] = [kindOf(code), periodS || chosen.periodS || 1];
    const stepMs = 1000 * period * Math.ceil(span.seconds / period / ROWS_MAX);
    // Rows begin at round times, unless that would leave out the first of the chart.
    const round = Math.ceil(startOf(span, now) / stepMs) * stepMs;
    const isRound = !span.untilMs && round < now && points[0]?.time >= round + (code === RAIN ? 1 : 0);
    const start = isRound ? round : startOf(span, now);
    // The chart has the reading at its span's end. A series leaves that out, unless it is of rain.
    const until = end() + (span.untilMs && code !== RAIN ? 1 : 0);
    download(table(code, start, until, stepMs), `${chosen.name}-${kind}-${new Date(start).toISOString().slice(0, 10)}.csv`, "#saving");
  }
  $("#table").addEventListener("click", () => view.chosen && downloadTable());
  kinds.addEventListener("change", () => {
    wanted = Number(kinds.value);
    show();
  });
  return show;
}
