// A sound for each new alert, for a viewer who asks for that. A browser plays none until it has had a click.

import { $ } from "./words.js";

const [BEEPS, BEEP_S, PITCH_HZ] = [3, 0.25, 880];

export function alarm(view) {
  const button = $("#sound");
  let [speaker, known] = [null, null];

  function sound() {
    for (let beep = 0; beep < BEEPS; beep++) {
      const [tone, at] = [new OscillatorNode(speaker, { frequency: PITCH_HZ }), speaker.currentTime + 2 * beep * BEEP_S];
      tone.connect(speaker.destination);
      tone.start(at);
      tone.stop(at + BEEP_S);
    }
  }

  button.addEventListener("click", () => {
    speaker?.close();
    speaker = speaker ? null : new AudioContext();
    button.ariaPressed = speaker !== null;
    if (speaker) sound();
  });

  return () => {
    if (!view.river) return;
    const standing = view.river.rules.filter((rule) => rule.answer === "alert");
    const newest = new Map(standing.map((rule) => [rule.name, rule.standing.newest_ms ?? 0]));
    if (speaker && known && [...newest].some(([name, ms]) => ms > (known.get(name) ?? -1))) sound();
    known = newest;
  };
}
