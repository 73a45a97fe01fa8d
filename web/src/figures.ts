// Numbers as people read them, by the same rules as the command line's.
//
// Invariant: no figure claims more than is known. An estimate has no digit finer than its margin, no integer or
// decimal that is exact loses a digit, and only the whole is ever 100%.

/** Digits, with commas between their thousands. They never pass through a float. */
export const grouped = (digits: string | number) =>
  String(digits).replace(/^-?\d+/, (whole) => whole.replace(/\B(?=(\d{3})+$)/g, ","));

export const counted = (count: number, noun: string) => `${grouped(count)} ${noun}${count === 1 ? "" : "s"}`;

export const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;

/** Orders names that end in numbers as people count. */
export const byName = new Intl.Collator("en", { numeric: true }).compare;

/** An estimate and its margin, both rounded to the margin's second digit. The margin reaches the interval's far end. */
export function withMargin(value: number, [low, high]: [number, number], isInteger: boolean): [string, string] {
  const margin = Math.max(value - low, high - value);
  if (!(margin > 0 && Number.isFinite(margin))) return [roughly(value), "?"];
  const place = Math.max(Math.floor(Math.log10(margin)) - 1, isInteger ? 0 : -Infinity);
  // The allowance keeps a margin of 0.0024, which no float holds exactly, from being rounded up to 0.0025.
  return [inUnits(Math.round(value / 10 ** place), place), inUnits(Math.ceil(margin / 10 ** place - 1e-6) || 1, place)];
}

/** Formats an estimate that has no margin: to four significant digits, or to whole units if it has more. */
export function roughly(value: number) {
  if (Number.isInteger(value) || !Number.isFinite(value)) return grouped(value);
  const place = Math.min(Math.floor(Math.log10(Math.abs(value))) - 3, 0);
  return inUnits(Math.round(value / 10 ** place), place);
}

/** Floats that all end within this many places, and this many digits in all, were rounded on purpose. */
const [ROUNDED_PLACES_MAX, ROUNDED_DIGITS_MAX] = [8, 14];

const looksRounded = (size: number) =>
  Number(size.toFixed(ROUNDED_PLACES_MAX)) === size && Number(size.toPrecision(ROUNDED_DIGITS_MAX)) === size;

/** The places for a column of floats: all, if they were rounded. Else those that show four digits of its median, or two. */
export function placesFor(values: number[]) {
  const sizes = values
    .filter((value) => value !== 0)
    .map(Math.abs)
    .sort((a, b) => a - b);
  const most = sizes.every(looksRounded)
    ? ROUNDED_PLACES_MAX
    : Math.min(Math.max(3 - Math.floor(Math.log10(sizes[sizes.length >> 1] ?? 1)), 2), 12);
  let places = 0;
  while (places < most && sizes.some((size) => Number(size.toFixed(places)) !== size)) places++;
  return places;
}

/** A float to so many places, unless it is too small or too large to be read that way. */
export function toPlaces(value: number, places: number) {
  const [size, fixed] = [Math.abs(value), value.toFixed(places)];
  // A share that is nearly the whole must not read as the whole.
  if (size < 1 && Math.abs(Number(fixed)) === 1) return String(value);
  return size < 1e15 && (size >= 10 ** (1 - places) || Number(fixed) === value) ? grouped(fixed) : value.toPrecision(4);
}

const ORDINAL_ENDINGS: Record<string, string> = { one: "st", two: "nd", few: "rd", other: "th" };
export const ordinal = (place: number) =>
  place + ORDINAL_ENDINGS[new Intl.PluralRules("en", { type: "ordinal" }).select(place)]!;

/** A moment in UTC, to the second. Today's date is left out. */
export const utc = (moment: string) =>
  `${moment.slice(moment.startsWith(new Date().toISOString().slice(0, 10)) ? 11 : 0, 19).replace("T", " ")} UTC`;

function inUnits(units: number, place: number) {
  if (place < -12 || place > 15) return `${units}e${place}`;
  return grouped(place < 0 ? (units * 10 ** place).toFixed(-place) : units === 0 ? 0 : units + "0".repeat(place));
}

/** Formats a fraction as a percentage, rounded down. */
export function percent(share: number) {
  if (share > 0 && share < 0.0001) return "<0.01%";
  const decimals = share <= 0 || share >= 0.1 ? 0 : share >= 0.01 ? 1 : 2;
  return `${(Math.floor(share * 100 * 10 ** decimals + 1e-11) / 10 ** decimals).toFixed(decimals)}%`;
}

/** Formats an upper bound as a percentage, rounded up: to one significant digit, or to a whole number from 10% on. */
export function percentRoundedUp(share: number) {
  const decimals = Math.max(-Math.floor(Math.log10(100 * share)), 0);
  // The allowance keeps 0.07, which no float holds exactly, from being rounded up to 8%.
  return `${(Math.ceil(100 * share * 10 ** decimals - 1e-9) / 10 ** decimals).toFixed(decimals)}%`;
}

export function duration(ms: number) {
  const seconds = Math.floor(ms / 1000);
  if (seconds < 10) return `${(ms / 1000).toFixed(seconds < 1 ? 2 : 1)} s`;
  if (seconds < 60) return `${seconds} s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
  return `${Math.floor(seconds / 3600)} h ${Math.floor((seconds % 3600) / 60)} min`;
}

export function bytes(count: number) {
  const power = Math.min(Math.floor(Math.log2(count || 1) / 10), 4);
  const size = count / 1024 ** power;
  return `${size.toFixed(power > 0 && size < 10 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}
