const FIRST_DELAY_MS = 10_000;
const MAX_DELAY_MS = 600_000;
const DELAY_FACTOR = 4;

/** Decides whether the client moves to the node that leads its placement key. */
export class GatewayMoves {
  #delayMs = FIRST_DELAY_MS;
  #nextMoveMs = 0;
  /** Set from the start of a move until the destination's handshake ends. */
  #isMoving = false;

  /** Refuses during another move, because two nodes can each take the other for the leader. */
  tryStartMove(): boolean {
    if (this.#isMoving || performance.now() < this.#nextMoveMs) return false;
    this.#isMoving = true;
    return true;
  }

  onConnected(): void {
    if (this.#isMoving) this.#delayMs = FIRST_DELAY_MS;
    this.#isMoving = false;
  }

  /** A client that cannot reach the advertised address would lose time with every move. */
  onConnectionFailed(): void {
    if (this.#isMoving) this.suspendMoves();
  }

  /** Refuses moves for a time that grows until one succeeds. */
  suspendMoves(): void {
    this.#isMoving = false;
    this.#nextMoveMs = performance.now() + this.#delayMs;
    this.#delayMs = Math.min(DELAY_FACTOR * this.#delayMs, MAX_DELAY_MS);
  }
}
