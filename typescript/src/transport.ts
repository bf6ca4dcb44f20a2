// Sends each request to one gateway after another, and remembers whose outcome is unknown.
import type { CallOptions } from "@connectrpc/connect";

import { alive } from "./alive.js";
import { checkNames } from "./checks.js";
import { ClusterError, OutcomeUnknown, Refused, translate, Unreached } from "./errors.js";
import { type Gateway, Gateways } from "./gateways.js";
import type { Service } from "./link.js";
import { RefusalBudget, Retrier, type RetryRules } from "./retry.js";

// A call that lasted this long was being served: gateways give up on the rest of the cluster sooner.
const servedAfterMs = 20_000;

export interface ClusterOptions {
  /** Gateways, as host:port or as URLs. Without a scheme, all but loopback use TLS. */
  addresses: readonly string[];
  token: string;
  /** How long to keep trying while the cluster refuses or does not answer. The default is 30 s. */
  patienceMs?: number;
  /** Unless this is false, a run that the workers have no room for moves to the durable queue, and is not refused. */
  queueIfBusy?: boolean;
  /** With the id of a history, every call throws HistoryChanged if the cluster has another. */
  history?: string;
}

export interface Abortable {
  signal?: AbortSignal;
}

export interface Sending extends Abortable {
  /** Names what the request starts or lands, if anything. */
  subject?: string;
  /** It may have taken effect already. */
  uncertain?: boolean;
  /** Each try must send or receive again all that the last one did. */
  fromNothing?: boolean;
}

export class Transport {
  readonly #headers: Headers;
  readonly #gateways: Gateways;
  readonly #rules: RetryRules;
  /** The subjects of requests that got no answer. One may yet take effect, whatever a later one is told. */
  readonly #unsettled = new Set<string>();

  constructor({ addresses, token, patienceMs = 30_000, queueIfBusy = true, history, ...rest }: ClusterOptions) {
    checkNames("a cluster", rest, []);
    this.#headers = new Headers();
    this.#gateways = new Gateways(addresses, token, this.#headers);
    this.#rules = { patienceMs, gateways: addresses.length, budget: new RefusalBudget() };
    this.#headers.set("Authorization", `Bearer ${token}`);
    if (queueIfBusy) this.#headers.set("Branchyard-If-Busy", "queue");
    if (history) this.#headers.set("Branchyard-History", history);
  }

  /** Makes a call that is safe to repeat. `resent` tells it that an earlier try may have taken effect. */
  async call<Reply>(send: (service: Service, options: CallOptions, resent: boolean) => Promise<Reply>, how: Sending = {}): Promise<Reply> {
    const { subject = "", signal } = how, retrier = this.#retrier(how);
    signal?.throwIfAborted();
    try {
      for (;;) {
        const gateway = this.#gateways.current, started = performance.now();
        let failure: unknown;
        this.#gateways.begin(gateway);
        try {
          const reply = await alive(send(await alive(gateway.calls.service(signal)), { headers: this.#headers, signal }, retrier.uncertain));
          gateway.answers++;
          this.#rules.budget.served();
          this.#unsettled.delete(subject);
          return reply;
        } catch (error) {
          failure = error;
        } finally {
          gateway.waiting--;
        }
        await this.#recover(retrier, gateway, started, failure, signal);
      }
    } catch (error) {
      throw this.#verdict(error, subject, retrier.uncertain);
    }
  }

  /**
   * Yields a stream's messages, and opens it again when it breaks. `index` counts the messages of one try.
   * A stream that is not `fromNothing` must go on where it was.
   */
  async *stream<Message>(
    open: (service: Service, options: CallOptions) => AsyncIterable<Message>, how: Sending = {},
  ): AsyncGenerator<[message: Message, index: number]> {
    const retrier = this.#retrier(how);
    for (let furthest = 0; ; ) {
      how.signal?.throwIfAborted();
      const gateway = this.#gateways.current, started = performance.now(), stop = new AbortController(), abort = (): void => stop.abort();
      let failure: unknown, index = 0;
      how.signal?.addEventListener("abort", abort);
      this.#gateways.begin(gateway);
      try {
        const service = await alive(gateway.calls.service(stop.signal));
        const messages = open(service, { headers: this.#headers, signal: stop.signal })[Symbol.asyncIterator]();
        for (let next; !(next = await alive(messages.next())).done; ) {
          // The first message of a try may only say where it starts.
          if (index >= furthest || (index > 0 && !how.fromNothing)) retrier.progress();
          furthest = Math.max(furthest, index + 1);
          yield [next.value, index++];
        }
        return;
      } catch (error) {
        failure = error;
      } finally {
        gateway.waiting--;
        how.signal?.removeEventListener("abort", abort);
        abort();
      }
      if (index > 0 && !how.fromNothing && translate(failure, "") instanceof Unreached) retrier.progress();
      await this.#recover(retrier, gateway, started, failure, how.signal);
    }
  }

  /** Drops the connections. A call that is under way is sent again. */
  close(): void {
    for (const { calls, probes } of this.#gateways.all) for (const link of [calls, probes]) link.cut("the client was closed");
  }

  #retrier(how: Sending): Retrier {
    return Object.assign(new Retrier(this.#rules, how.fromNothing ?? false, how.signal), { uncertain: how.uncertain ?? false });
  }

  /** Returns once another try is due, or throws. */
  async #recover(retrier: Retrier, gateway: Gateway, started: number, error: unknown, signal?: AbortSignal): Promise<void> {
    retrier.uncertain ||= signal?.aborted ?? false;
    signal?.throwIfAborted();
    const failure = translate(error, gateway.calls.url.host);
    if (failure.code === "unavailable") this.#gateways.leave(gateway);
    // Probes need only the leader, so they excuse no failure that the gateway itself reports.
    const served = performance.now() - started > servedAfterMs || (failure instanceof Unreached && gateway.servedAt > started + 1000);
    await retrier.after(failure, served);
  }

  /** Returns the error to report. It never says that nothing happened while some try may yet take effect. */
  #verdict(error: unknown, subject: string, uncertain: boolean): unknown {
    if (subject && uncertain) this.#unsettled.add(subject);
    if (!(error instanceof ClusterError)) return error;
    const proves = !(error instanceof Refused) && error.code !== "unavailable";
    if (this.#unsettled.has(subject) && (uncertain || !proves)) return new OutcomeUnknown(subject, error);
    if (uncertain && error instanceof Refused) {
      return new ClusterError("unavailable", `one try got no answer and may yet take effect, then: ${error.message}`);
    }
    return error;
  }
}
