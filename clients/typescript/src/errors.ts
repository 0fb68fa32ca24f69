/** The index of a code is its value in the protocol. */
export const ERROR_CODES = [
  "UNKNOWN",
  "INVALID_REQUEST",
  "LIMIT_EXCEEDED",
  "MALFORMED_FRAME",
  "UNSUPPORTED_VERSION",
  "WRONG_CLUSTER",
  "UNAUTHENTICATED",
  "PERMISSION_DENIED",
  "NOT_INITIALIZED",
  "UNAVAILABLE",
  "OVERLOADED",
  "DISK_FULL",
  "ABORTED",
  "CONFLICT",
  "CONDITION_FAILED",
  "KEY_MISMATCH",
  "STREAM_DELETED",
  "OFFSET_TRIMMED",
  "EXPIRED",
  "TIMEOUT",
  "CLIENT_CLOSED",
  "HISTORY_CHANGED",
  "STREAM_NOT_FOUND",
  "RECORD_DAMAGED",
  "STREAM_CLOSED",
  "QUOTA_EXCEEDED",
  "SNAPSHOT_EXPIRED",
] as const;

export type ErrorCode = (typeof ERROR_CODES)[number];

const RETRYABLE_CODES = new Set<ErrorCode>([
  "NOT_INITIALIZED",
  "UNAVAILABLE",
  "OVERLOADED",
  "DISK_FULL",
  "ABORTED",
  "CONFLICT",
  "TIMEOUT",
  "QUOTA_EXCEEDED",
]);

interface ErrorDetails {
  stream?: string;
  condition?: string;
  actualValue?: bigint;
  isOutcomeKnown?: boolean;
}

export class TandemError extends Error {
  override readonly name = "TandemError";
  readonly code: ErrorCode;
  readonly stream: string;
  /** The condition that failed, such as "cursor:position", with the value in `actualValue`. */
  readonly condition: string;
  readonly actualValue: bigint;
  /** False if the operation may have taken effect, or still may. */
  readonly isOutcomeKnown: boolean;

  constructor(code: ErrorCode, message: string, details: ErrorDetails = {}) {
    super(message);
    this.code = code;
    this.stream = details.stream ?? "";
    this.condition = details.condition ?? "";
    this.actualValue = details.actualValue ?? 0n;
    this.isOutcomeKnown = details.isOutcomeKnown ?? true;
  }

  get isRetryable(): boolean {
    return RETRYABLE_CODES.has(this.code);
  }
}

export function copyError(error: TandemError, isOutcomeKnown: boolean): TandemError {
  return new TandemError(error.code, error.message, { ...error, isOutcomeKnown });
}

export function createTimeoutError(
  operation: string,
  timeoutMs: number,
  cause: TandemError | undefined,
  isOutcomeKnown: boolean,
): TandemError {
  const outcome = isOutcomeKnown ? "" : ", and may still take effect";
  const suffix = cause ? `; the last error was ${cause.code}: ${cause.message}` : "";
  const message = `${operation} did not finish in ${timeoutMs} ms${outcome}${suffix}`;
  return new TandemError("TIMEOUT", message, { isOutcomeKnown });
}
