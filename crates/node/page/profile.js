// The valley from the side: a column of water for each gauge, and under it the age of its reading.
//
// Gauges closer than a few pixels share a column, which shows their highest level and their worst age. So
// the cost of a frame follows the window's width, and one flooded or dead gauge among 4,000 still shows.

import { colour, dot, easel, grid, label, line, pointAt, progress, scale, ticks } from "./canvas.js";
import { $, describe, metres } from "./words.js";

const [LEFT, RIGHT, TOP, BOTTOM] = [44, 8, 12, 38];
const COLUMN_PX = 4;
const COLUMN_PX_MAX = 22;
const RISE_MS = 600;
const AGES = { unheard: colour.line, revoked: colour.line, unseen: colour.line, on_time: colour.deep, late: `${colour.warn}88`, silent: colour.warn };
const BEST_FIRST = Object.keys(AGES);

export function profile(view, choose) {
  const canvas = $("#profile");
  const downstream = view.gauges.toSorted((a, b) => a.km - b.km);
  // A roster that gives no places is laid out in its own order.
  const hasPlaces = downstream.at(0)?.km !== downstream.at(-1)?.km;
  const place = (gauge) => (hasPlaces ? gauge.km : gauge.id);
  const [first, last] = downstream.length ? [place(downstream[0]), place(downstream.at(-1))] : [0, 0];
  let [columns, laidOutFor, x, thickness] = [[], 0, null, 0];
  let [low, high, movedAt] = [0, 1, 0];

  function layOut(width) {
    const room = (width - LEFT - RIGHT) / downstream.length;
    const pitch = Math.min(Math.max(room, COLUMN_PX), COLUMN_PX_MAX);
    x = scale(first, last, LEFT + pitch / 2, width - RIGHT - pitch / 2);
    const slot = (gauge) => Math.round((x(place(gauge)) - x(first)) / pitch);
    const groups = [...Map.groupBy(downstream, slot)];
    columns = groups.map(([at, gauges]) => ({ x: x(first) + at * pitch, gauges, from: null, level: null }));
    [laidOutFor, thickness] = [width, pitch > 6 ? pitch - 2 : pitch - 1];
    takeReadings();
  }

  function takeReadings() {
    const liars = new Set(view.status.protocol.equivocating_sensors);
    for (const column of columns) {
      const over = column.gauges.filter((gauge) => gauge.isOver);
      column.highest = (over.length ? over : column.gauges).reduce((a, b) => ((b.level ?? -Infinity) > (a.level ?? -Infinity) ? b : a));
      const rank = (gauge) => BEST_FIRST.indexOf(gauge.state);
      column.worst = column.gauges.reduce((a, b) => (rank(b) > rank(a) ? b : a));
      column.hasLiar = column.gauges.some((gauge) => liars.has(gauge.id));
      column.from = shownLevel(column) ?? column.highest.level;
      column.level = column.highest.level;
    }
    if (columns.some((column) => column.from !== shownLevel(column, 1))) movedAt = performance.now();
    fitScale();
  }

  /** The scale gives way at once, and seldom shrinks: a falling river must look it. */
  function fitScale() {
    const levels = columns.map((column) => column.level ?? 0);
    // One gauge's absurd value runs off the scale, and does not flatten the rest.
    const sizes = levels.map(Math.abs).sort((a, b) => a - b);
    const limit = Math.max(4 * (sizes[Math.floor((sizes.length - 1) * 0.9)] ?? 0), 10);
    const plausible = levels.filter((level) => Math.abs(level) <= limit);
    const needed = Math.max(1, ...plausible) * 1.12;
    low = Math.floor(Math.min(0, ...plausible));
    if (needed > high || needed < high / 5) high = Math.ceil(needed * 2) / 2;
  }

  function shownLevel({ from, level }, part = progress(movedAt, RISE_MS)) {
    return level === null ? null : Math.min(Math.max(from + (level - from) * part, low), high);
  }

  const repaint = easel(canvas, (pen, width, height) => {
    if (width !== laidOutFor) layOut(width);
    const [bed, part] = [height - BOTTOM, progress(movedAt, RISE_MS)];
    const y = scale(low, high, bed, TOP);
    grid(pen, ticks(low, high, height / 50), y, LEFT, width - RIGHT, "m");
    const water = pen.createLinearGradient(0, bed, 0, TOP);
    for (const [at, shade] of [colour.deep, colour.water, colour.crest].entries()) water.addColorStop(at / 2.2, shade);
    for (const column of columns) {
      const left = column.x - thickness / 2;
      pen.fillStyle = AGES[column.worst.state];
      pen.fillRect(left, bed + 6, thickness, column.worst.isOverdue ? 10 : 4);
      if (column.level === null) continue;
      // Water that may have moved since is drawn grey.
      const [top, isFresh] = [y(shownLevel(column, part)), !view.isStale && column.highest.state === "on_time"];
      pen.fillStyle = isFresh ? water : `${colour.dim}55`;
      pen.fillRect(left, top, thickness, bed - top);
      pen.fillStyle = colour.bad;
      if (column.highest.isOver) pen.fillRect(left, top, thickness, Math.max(Math.min(y(column.highest.warning), bed) - top, 5));
      pen.fillStyle = isFresh ? colour.crest : colour.dim;
      pen.fillRect(left, top, thickness, 1.5);
      if (column.hasLiar) dot(pen, column.x, top - 8, 4, colour.lie);
    }
    label(pen, "age", LEFT - 7, bed + 12, "right");
    for (const km of hasPlaces ? ticks(first, last, width / 130) : []) label(pen, `km ${km}`, x(km), height - 11);
    markChosen(pen, width, y, part);
    return part < 1;
  });

  function markChosen(pen, width, y, part) {
    const column = columns.find(({ gauges }) => gauges.includes(view.chosen));
    if (!column) return;
    const top = y(shownLevel(column, part) ?? low);
    const text = `${view.chosen.name}  ${metres(view.chosen.level)}`;
    const half = pen.measureText(text).width / 2 + 7;
    const [middle, flag] = [Math.min(Math.max(column.x, LEFT + half), width - half), Math.max(top - 28, 10)];
    line(pen, [[column.x, top], [column.x, flag]], colour.text);
    dot(pen, column.x, top, 3.5, colour.text);
    pen.beginPath();
    pen.roundRect(middle - half, flag - 9, 2 * half, 18, 5);
    pen.fill();
    label(pen, text, middle, flag + 0.5, "center", colour.night);
  }

  function gaugeAt(pointer, pointerY) {
    const distance = (column) => Math.abs(column.x - pointer);
    const column = columns.reduce((a, b) => (distance(b) < distance(a) ? b : a), columns[0]);
    return pointerY > canvas.clientHeight - BOTTOM ? column?.worst : column?.highest;
  }
  pointAt(canvas, gaugeAt, describe, choose);
  canvas.addEventListener("keydown", ({ key }) => {
    const next = downstream[downstream.indexOf(view.chosen) + { ArrowLeft: -1, ArrowRight: 1 }[key]];
    if (next) choose(next);
  });

  return () => {
    takeReadings();
    repaint();
  };
}
