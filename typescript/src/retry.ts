// Whether and when one request is sent again.
import { setTimeout as sleep } from "node:timers/promises";

import { type ClusterError, Refused, Unreached } from "./errors.js";

// A request whose tries start from nothing ends once so many have broken off, over longer than the patience.
const brokenTries = 5;
const minPauseMs = 20, maxPauseMs = 200, holdMs = 1000;
const burstRepeats = 1000, repeatsPerSecond = 200;

/** A client repeats refused requests only as fast as its others are served, and a few more. Otherwise a flood would last. */
export class RefusalBudget {
  #spent = 0;
  #asOf = 0;

  served(): void {
    this.#spent = Math.max(this.#spent - 1, 0);
  }

  take(): boolean {
    const now = performance.now();
    this.#spent = Math.max(this.#spent - (repeatsPerSecond * (now - this.#asOf)) / 1000, 0);
    this.#asOf = now;
    if (this.#spent + 1 > burstRepeats) return false;
    this.#spent++;
    return true;
  }
}

/** RetryRules are a client's. */
export interface RetryRules {
  patienceMs: number;
  gateways: number;
  budget: RefusalBudget;
}

export class Retrier {
  /** Some try may have taken effect, so no later refusal proves that the request did not. */
  uncertain = false;
  #failures = 0;
  #failingSince = 0;
  readonly #brokenAt: number[] = [];

  constructor(private readonly rules: RetryRules, private readonly fromNothing: boolean, private readonly signal?: AbortSignal) {}

  /** The request has got further than before, so its patience starts again. */
  progress(): void {
    this.#failures = 0;
  }

  /** Waits until the next try is due, or throws the failure. `served` says that the try broke off while it was being served. */
  async after(failure: ClusterError, served: boolean): Promise<void> {
    const now = performance.now(), { patienceMs, gateways, budget } = this.rules;
    if (!(failure instanceof Refused) && failure.code !== "unavailable") throw failure;
    if (served) this.progress();
    if (this.#failures++ === 0) this.#failingSince = now;
    const wait = async (ms: number): Promise<void> => {
      if (performance.now() + ms - this.#failingSince >= patienceMs) throw failure;
      await sleep(ms, undefined, { signal: this.signal });
    };
    if (failure instanceof Refused) {
      await wait(failure.retryAfterMs * (1 + Math.random() / 4));
      while (!budget.take()) await wait(holdMs * (0.5 + Math.random()));
      return;
    }
    this.uncertain ||= !(failure instanceof Unreached) || failure.sent;
    if (served && this.fromNothing && this.#brokenAt.push(now) >= brokenTries && now - this.#brokenAt[0] > patienceMs) throw failure;
    const rounds = this.#failures / gateways;
    await wait(Number.isInteger(rounds) ? Math.min(minPauseMs * 2 ** (rounds - 1), maxPauseMs) * (0.5 + Math.random() / 2) : 0);
  }
}
