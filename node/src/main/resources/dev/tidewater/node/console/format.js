// Figures as people read them: three digits and a unit.

function scaled(value, units, base = 1000) {
  let step = 0;
  for (; value >= 999.5 && step < units.length - 1; step++) value /= base;
  return Number(value.toPrecision(3)) + units[step];
}

export const count = (value) => (value === null || value < 0 ? 'unknown' : scaled(value, ['', 'k', 'M', 'B']));
export const bytes = (value) => scaled(Math.round(value), [' B', ' KiB', ' MiB', ' GiB', ' TiB'], 1024);
export const percent = (share) => `${Math.floor(share * 100)}%`;
export const plural = (number, noun) => `${number.toLocaleString('en')} ${noun}${number === 1 ? '' : 's'}`;
export const sum = (items, figure) => items.reduce((total, item) => total + figure(item), 0);

export function duration(millis) {
  if (millis === null || millis < 0) return '–';
  if (millis < 120_000) return scaled(millis, [' ms', ' s']);
  if (millis < 7_200_000) return `${Math.round(millis / 60_000)} min`;
  return millis < 172_800_000 ? `${Math.round(millis / 3_600_000)} h` : plural(Math.round(millis / 86_400_000), 'day');
}

export const timeOfDay = (millis) => new Date(millis).toLocaleTimeString('en-GB');

export function moment(millis, nowMillis) {
  const date = new Date(millis);
  const today = date.toDateString() === new Date(nowMillis).toDateString();
  return (today ? '' : `${date.toLocaleDateString('en-GB', { day: 'numeric', month: 'short' })} `) + timeOfDay(millis);
}
