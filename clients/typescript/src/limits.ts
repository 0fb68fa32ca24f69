import { TandemError } from "./errors.js";
import { encodeUtf8, MAX_UTF8_EXPANSION } from "./wire.js";

const MAX_NAME_BYTES = 255;
const MAX_TIMER_MS = 2 ** 31 - 1;

export function checkLimit(quantity: string, value: number, limit: number): void {
  if (value > limit) {
    throw new TandemError(
      "LIMIT_EXCEEDED",
      `${quantity} is ${value}, which exceeds the limit of ${limit}`,
    );
  }
}

export function checkRange(
  name: string,
  value: number,
  minimum: number,
  maximum = Number.MAX_SAFE_INTEGER - 1,
): number {
  if (!Number.isInteger(value) || value < minimum || value > maximum) {
    throw new RangeError(`${name} is ${value}; expected an integer from ${minimum} to ${maximum}`);
  }
  return value;
}

export function checkTimeout(name: string, timeoutMs: number): number {
  return checkRange(name, timeoutMs, 1, MAX_TIMER_MS);
}

/** `kind` says what `name` is, for the error message. */
export function checkName(kind: string, name: string): string {
  if (typeof name !== "string") {
    throw new TypeError(`${kind} has the type ${typeof name}; expected a string`);
  }
  if (name === "" || /[\p{Cc}\p{Cs}]/u.test(name)) {
    throw new TandemError(
      "INVALID_REQUEST",
      `${kind} ${JSON.stringify(name)} is empty, or has a control character or an unpaired surrogate`,
    );
  }
  if (MAX_UTF8_EXPANSION * name.length > MAX_NAME_BYTES)
    checkLimit(`${kind} length in bytes`, encodeUtf8(name).length, MAX_NAME_BYTES);
  return name;
}

export function checkPrefix(prefix: string): string {
  return prefix === "" ? prefix : checkName("prefix", prefix);
}

export function checkPlacementKey(key: string): string {
  if (checkName("placementKey", key).includes("}"))
    throw new RangeError(`placementKey is "${key}"; expected the key without its braces`);
  checkLimit("placementKey length in bytes", encodeUtf8(key).length, MAX_NAME_BYTES - "{}".length);
  return key;
}

export function checkStreamName(name: string): string {
  if (checkName("stream name", name).startsWith("$")) {
    throw new TandemError(
      "INVALID_REQUEST",
      `stream name "${name}" starts with the reserved character $`,
    );
  }
  return name;
}
