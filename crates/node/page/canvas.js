// What the pictures share: sharp canvases that are painted only when they change, colours, and the tooltip.

import { $ } from "./words.js";

const style = getComputedStyle(document.body);
const names = ["night", "panel", "line", "text", "dim", "deep", "water", "crest", "good", "heard", "warn", "bad", "lie"];
export const colour = Object.fromEntries(names.map((name) => [name, style.getPropertyValue(`--${name}`).trim()]));
const stillness = matchMedia("(prefers-reduced-motion: reduce)");

/** Returns a function that asks for a frame. `paint(pen, width, height)` returns true while it wants more. */
export function easel(canvas, paint) {
  const pen = canvas.getContext("2d");
  let [width, height, asked] = [0, 0, false];
  function frame() {
    asked = false;
    if (!width || !height) return;
    const pixels = [width, height].map((length) => Math.round(length * devicePixelRatio));
    if (canvas.width !== pixels[0] || canvas.height !== pixels[1]) [canvas.width, canvas.height] = pixels;
    pen.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    pen.clearRect(0, 0, width, height);
    Object.assign(pen, { font: `11px ${style.fontFamily}`, textBaseline: "middle", lineJoin: "round" });
    if (paint(pen, width, height)) ask();
  }
  function ask() {
    if (!asked) requestAnimationFrame(frame);
    asked = true;
  }
  new ResizeObserver(([{ contentRect }]) => {
    ({ width, height } = contentRect);
    ask();
  }).observe(canvas);
  return ask;
}

/** How far a movement has come, from 0 to 1. It slows toward its end. */
export function progress(since, ms) {
  return stillness.matches ? 1 : 1 - Math.max(1 - (performance.now() - since) / ms, 0) ** 2;
}

/** The function that takes one range to another. */
export const scale = (from, to, start, end) => (value) => start + ((value - from) / (to - from || 1)) * (end - start);

/** About `wanted` round values in a range. */
export function ticks(from, to, wanted) {
  const rough = (to - from) / Math.max(wanted, 1) || 1;
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = [1, 2, 5, 10].find((factor) => factor * power >= rough) * power;
  const first = Math.ceil(from / step);
  return Array.from({ length: Math.floor(to / step) - first + 1 }, (_, at) => Number(((first + at) * step).toPrecision(10)));
}

export function label(pen, text, x, y, textAlign = "center", fillStyle = colour.dim) {
  Object.assign(pen, { textAlign, fillStyle }).fillText(text, x, y);
}

export function line(pen, points, strokeStyle, lineWidth = 1) {
  Object.assign(pen, { strokeStyle, lineWidth }).beginPath();
  points.forEach(([x, y]) => pen.lineTo(x, y));
  pen.stroke();
}

export function dot(pen, x, y, radius, fillStyle, strokeStyle) {
  pen.beginPath();
  pen.arc(x, y, radius, 0, 2 * Math.PI);
  if (fillStyle) Object.assign(pen, { fillStyle }).fill();
  if (strokeStyle) Object.assign(pen, { strokeStyle, lineWidth: 1.5 }).stroke();
}

/** Rules across a chart, with their values to the left. */
export function grid(pen, values, y, left, right, unit) {
  for (const value of values) {
    const at = Math.round(y(value)) + 0.5;
    line(pen, [[left, at], [right, at]], `${colour.line}99`);
    label(pen, `${value} ${unit}`, left - 7, at, "right");
  }
}

/** `find(x, y)` gives the thing at a point, if any; `describe` its tooltip; and `choose` takes a click on it. */
export function pointAt(canvas, find, describe, choose) {
  const tip = $("#tip");
  canvas.addEventListener("pointerleave", () => (tip.hidden = true));
  canvas.addEventListener("pointermove", ({ offsetX, offsetY, clientX, clientY }) => {
    const thing = find(offsetX, offsetY);
    tip.hidden = !thing;
    if (!thing) return;
    tip.textContent = describe(thing);
    tip.style.left = `${Math.min(clientX + 14, innerWidth - tip.offsetWidth - 8)}px`;
    tip.style.top = `${clientY + 16}px`;
  });
  canvas.addEventListener("click", ({ offsetX, offsetY }) => {
    const thing = find(offsetX, offsetY);
    if (thing) choose?.(thing);
  });
}
