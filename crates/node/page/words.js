// Figures as people read them. Text from the roster or a node only ever reaches the page as text.

/** What a reading may be overdue by: once past its own time, and once past that of the next. */
const LATE_MS = 10_000;
const SILENT_MS = 60_000;
/** A gauge is taken to report this often until the node has seen how often it does. */
const USUAL_INTERVAL_S = 900;

export const $ = (selector) => document.querySelector(selector);
export const count = (number) => Math.round(number).toLocaleString("en");
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const metres = (level) => (level === null ? "no level" : `${level.toFixed(2)} m`);

export function duration(ms) {
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 10_000) return `${(ms / 1000).toFixed(1)} s`;
  if (ms < 120_000) return `${Math.round(ms / 1000)} s`;
  if (ms < 7_200_000) return `${Math.round(ms / 60_000)} min`;
  return ms < 172_800_000 ? `${Math.round(ms / 3_600_000)} h` : `${count(ms / 86_400_000)} days`;
}

export const ago = (ms) => (ms < -1000 ? `dated ${duration(-ms)} ahead` : `${duration(Math.max(ms, 0))} ago`);

/** A reading dated far ahead counts as old: a wrong clock must not make a dead gauge look alive. */
export function freshness(gauge) {
  if (gauge.time === null) return "none";
  const [off, interval] = [Math.abs(gauge.age), gauge.age < 0 ? 0 : 1000 * (gauge.interval ?? USUAL_INTERVAL_S)];
  return off < 1.2 * interval + LATE_MS ? "fresh" : off < 2 * interval + SILENT_MS ? "late" : "silent";
}

/** The first few, and how many more. */
export function some(names, shown = 6) {
  const more = names.length > shown ? ` and ${count(names.length - shown)} more` : "";
  return names.slice(0, shown).join(", ") + more;
}

/** Leaves the same text alone, so that a selection survives and a screen reader does not repeat itself. */
export function write(selector, text) {
  if ($(selector).textContent !== text) $(selector).textContent = text;
}
