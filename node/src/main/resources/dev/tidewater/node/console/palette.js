// The style sheet's colours for the canvases, and the scale of heat.

const style = getComputedStyle(document.documentElement);
const NAMES = ['tile', 'well', 'line', 'text', 'quiet', 'water', 'frozen', 'plan', 'warm', 'bad'];

export const colour = Object.fromEntries(NAMES.map((name) => [name, style.getPropertyValue(`--${name}`).trim()]));
export const font = (size, weight = 400) => `${weight} ${size}px Inter, system-ui, sans-serif`;

/** The hottest colour is for this many times the mean. */
export const HOTTEST = 4;

const STOPS = [[23, 52, 92], [24, 96, 140], [31, 152, 166], [150, 200, 140], [246, 196, 96], [250, 120, 66]];
const STEPS = 64;
const HEAT_OF_THE_MEAN = 0.36;

const RAMP = Array.from({ length: STEPS + 1 }, (_, step) => {
  const place = (step / STEPS) * (STOPS.length - 1);
  const [from, to] = [STOPS[Math.floor(place)], STOPS[Math.ceil(place)]];
  return `rgb(${from.map((part, index) => Math.round(part + (to[index] - part) * (place % 1))).join(' ')})`;
});

export const rampGradient = `linear-gradient(90deg, ${RAMP.join(', ')})`;
export const heatColour = (heat) => RAMP[Math.round(heat * STEPS)];

/** From 0 to 1. It is relative to the mean, not the most, so an even job looks calm and one hot range does not hide the rest. */
export function heatOf(value, mean) {
  if (value <= mean) return (HEAT_OF_THE_MEAN * value) / mean;
  return Math.min(1, HEAT_OF_THE_MEAN + ((1 - HEAT_OF_THE_MEAN) * Math.log(value / mean)) / Math.log(HOTTEST));
}
