// The gauges from above, by the roster's coordinates. They trace the river themselves, so no tiles are fetched.
//
// Each kind of mark is one path, and shapes differ as well as colours. A flooded gauge is drawn last, over its neighbours.

import { colour, dot, easel, label, line, pointAt, ticks } from "./canvas.js";
import { $, describe, plural, write } from "./words.js";

const KM_PER_DEGREE = 111.2;
const MARGIN_PX = 26;
const REACH_PX = 22;
const ZOOM_MAX = 512;
const STEP_PX = 60;
const ARROWS = { ArrowLeft: [1, 0], ArrowRight: [-1, 0], ArrowUp: [0, 1], ArrowDown: [0, -1] };

const markOf = (it) => (it.isOver ? "over" : it.isOverdue ? "overdue" : it.state === "on_time" ? "under" : "none");

export function map(view, choose) {
  const [canvas, spots] = [$("#map"), project(view.gauges.filter((gauge) => gauge.latitude !== null))];
  const missing = view.gauges.length - spots.length;
  $("#map-frame").hidden = !spots.length;
  if (!spots.length) {
    write("#map-note", "There is no map, since the roster gives no gauge a latitude and a longitude.");
    return () => {};
  }
  write("#map-note", missing ? `The map lacks ${plural(missing, "gauge")} with no coordinates.` : "");
  const extent = (axis) => spots.reduce(([least, most], it) => [Math.min(least, it[axis]), Math.max(most, it[axis])], [Infinity, -Infinity]);
  const [[west, east], [north, south]] = [extent("east"), extent("south")];
  const middle = [(west + east) / 2, (north + south) / 2];
  let [centre, zoom, pxPerKm, draggedPx] = [middle, 1, 1, 0];

  const repaint = easel(canvas, (pen, width, height) => {
    const fit = (px, km) => (px - 2 * MARGIN_PX) / Math.max(km, 1);
    pxPerKm = zoom * Math.min(fit(width, east - west), fit(height, south - north));
    for (const spot of spots) {
      spot.x = width / 2 + (spot.east - centre[0]) * pxPerKm;
      spot.y = height / 2 + (spot.south - centre[1]) * pxPerKm;
    }
    const seen = spots.filter(({ x, y }) => x >= 0 && x <= width && y >= 0 && y <= height);
    const radius = Math.min(Math.max(Math.sqrt((width * height) / seen.length) / 12, 1.6), 5);
    const { none = [], under = [], overdue = [], over = [] } = Object.groupBy(seen, (spot) => markOf(spot.gauge));
    Object.assign(pen, { lineWidth: 1, strokeStyle: colour.dim }).stroke(circles(none, radius));
    Object.assign(pen, { fillStyle: view.isRiverOld ? colour.dim : colour.water }).fill(circles(under, radius));
    Object.assign(pen, { lineWidth: 2, strokeStyle: colour.warn }).stroke(circles(overdue, radius + 2));
    Object.assign(pen, { strokeStyle: colour.night }).stroke(triangles(over, radius + 3));
    Object.assign(pen, { fillStyle: colour.bad }).fill(triangles(over, radius + 3));
    markChosen(pen, seen.find((spot) => spot.gauge === view.chosen), width);
    const km = ticks(0, 200 / pxPerKm, 4)[1];
    line(pen, [[12, height - 14], [12, height - 10], [12 + km * pxPerKm, height - 10], [12 + km * pxPerKm, height - 14]], colour.dim);
    label(pen, `${km} km · north is up`, 20 + km * pxPerKm, height - 12, "left");
  });

  function move(right, down) {
    const within = (value, least, most) => Math.min(Math.max(value, least), most);
    centre = zoom === 1 ? middle : [within(centre[0] - right / pxPerKm, west, east), within(centre[1] - down / pxPerKm, north, south)];
    repaint();
  }

  /** The first step in goes to the chosen gauge. */
  function magnify(factor) {
    const chosen = zoom === 1 && spots.find((spot) => spot.gauge === view.chosen);
    if (chosen) centre = [chosen.east, chosen.south];
    zoom = Math.min(Math.max(zoom * factor, 1), ZOOM_MAX);
    // Until it is zoomed, a finger on the map scrolls the page.
    canvas.style.touchAction = zoom === 1 ? "" : "none";
    move(0, 0);
  }

  function gaugeAt(x, y) {
    const distance = (spot) => Math.hypot(spot.x - x, spot.y - y) - (["over", "overdue"].includes(markOf(spot.gauge)) ? 5 : 0);
    const nearest = spots.reduce((a, b) => (distance(b) < distance(a) ? b : a));
    return distance(nearest) < REACH_PX ? nearest.gauge : null;
  }

  pointAt(canvas, gaugeAt, describe, (gauge) => draggedPx < 5 && choose(gauge));
  for (const button of $("#zoom").children) button.addEventListener("click", () => magnify(Number(button.value)));
  canvas.addEventListener("pointerdown", () => {
    draggedPx = 0;
  });
  canvas.addEventListener("pointermove", ({ buttons, movementX, movementY }) => {
    if (!buttons) return;
    draggedPx += Math.hypot(movementX, movementY);
    move(movementX, movementY);
  });
  canvas.addEventListener("keydown", (event) => {
    const [way, factor] = [ARROWS[event.key], { "+": 2, "=": 2, "-": 0.5 }[event.key]];
    if (event.ctrlKey || event.metaKey || event.altKey || !(way || factor)) return;
    event.preventDefault();
    if (way) move(...way.map((sign) => sign * STEP_PX));
    else magnify(factor);
  });
  return repaint;
}

/** Kilometres from the first gauge, the short way round. A valley is small enough to be flat. */
function project(gauges) {
  const latitude = gauges.reduce((sum, gauge) => sum + gauge.latitude / gauges.length, 0);
  return gauges.map((gauge) => ({
    gauge,
    east: (((gauge.longitude - gauges[0].longitude + 540) % 360) - 180) * KM_PER_DEGREE * Math.cos((latitude * Math.PI) / 180),
    south: (gauges[0].latitude - gauge.latitude) * KM_PER_DEGREE,
  }));
}

function circles(spots, radius) {
  const path = new Path2D();
  // Of marks that would all but cover each other, one is enough.
  const apart = new Map(spots.map((spot) => [Math.round(spot.x / radius) * 65_536 + Math.round(spot.y / radius), spot]));
  for (const { x, y } of apart.values()) {
    path.moveTo(x + radius, y);
    path.arc(x, y, radius, 0, 2 * Math.PI);
  }
  return path;
}

function triangles(spots, size) {
  return new Path2D(spots.map(({ x, y }) => `M${x} ${y - size}l${size} ${1.7 * size}h${-2 * size}z`).join(""));
}

function markChosen(pen, spot, width) {
  if (!spot) return;
  const half = pen.measureText(spot.gauge.name).width / 2 + 7;
  const [x, y] = [Math.min(Math.max(spot.x, half), width - half), spot.y + (spot.y < 36 ? 24 : -24)];
  dot(pen, spot.x, spot.y, 11, null, colour.text);
  pen.beginPath();
  pen.roundRect(x - half, y - 9, 2 * half, 18, 5);
  Object.assign(pen, { fillStyle: colour.text }).fill();
  label(pen, spot.gauge.name, x, y + 0.5, "center", colour.night);
}
