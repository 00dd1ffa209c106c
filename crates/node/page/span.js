// The time that the chart covers: so many `seconds`, up to `untilMs` or else the present.

import { $, write } from "./words.js";

export const HOUR = { seconds: 3600, untilMs: null };
const SECONDS_MAX = 366 * 86_400;
const [DUSK, DAWN] = [18, 6];

export const endOf = (span, now) => span.untilMs ?? now;
export const startOf = (span, now) => endOf(span, now) - 1000 * span.seconds;
export const spanQuery = ({ seconds, untilMs }, name) => `${name}=${seconds}${untilMs === null ? "" : `&until_ms=${untilMs}`}`;

/** That of the page's address. */
export function linkedSpan(asked) {
  const [seconds, untilMs] = ["span", "until_ms"].map((name) => Number.parseInt(asked.get(name), 10));
  return seconds > 0 && seconds <= SECONDS_MAX ? { seconds, untilMs: untilMs > 0 && untilMs < 1e14 ? untilMs : null } : HOUR;
}

/** The last night that has ended, in the viewer's own zone. */
function lastNight(now) {
  const dawn = new Date(now);
  if (dawn.getHours() < DAWN) dawn.setDate(dawn.getDate() - 1);
  dawn.setHours(DAWN, 0, 0, 0);
  const dusk = new Date(dawn);
  dusk.setDate(dusk.getDate() - 1);
  dusk.setHours(DUSK);
  return { seconds: (dawn - dusk) / 1000, untilMs: dawn.getTime() };
}

const forField = (ms) => new Date(ms - 60_000 * new Date(ms).getTimezoneOffset()).toISOString().slice(0, 16);

export function spans(view, choose) {
  const [buttons, form, other] = [$("#spans").querySelectorAll("button[value]"), $("#other-span"), $("#other")];
  const spanOf = ({ value }) => (value === "night" ? lastNight(view.now) : { seconds: Number(value), untilMs: null });
  const isShown = (span) => span.seconds === view.curve.span.seconds && span.untilMs === view.curve.span.untilMs;

  function unfold(isOpen) {
    [form.hidden, other.ariaExpanded] = [!isOpen, isOpen];
    write("#span-fault", "");
  }
  for (const button of buttons) {
    button.addEventListener("click", () => {
      unfold(false);
      if (view.chosen) choose(view.chosen, spanOf(button));
    });
  }
  other.addEventListener("click", () => {
    if (!view.chosen) return;
    view.hasChosen = true;
    unfold(form.hidden);
    [form.since.value, form.until.value] = [startOf, endOf].map((of) => forField(of(view.curve.span, view.now)));
  });
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const [since, untilMs] = [form.since, form.until].map((field) => new Date(field.value).getTime());
    const seconds = (untilMs - since) / 1000;
    const fault = !(seconds > 0) ? "The end must be after the start" : seconds > SECONDS_MAX || since < 0 ? "Choose a year at most, after 1970" : "";
    write("#span-fault", fault);
    if (!fault) choose(view.chosen, { seconds, untilMs });
  });

  return () => {
    if (!view.curve) return;
    for (const button of buttons) button.ariaPressed = isShown(spanOf(button));
    other.ariaPressed = ![...buttons].some((button) => button.ariaPressed === "true");
  };
}
