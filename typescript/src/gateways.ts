// Which gateway calls go to.
//
// A gateway that is paused, or cut off from the leader, keeps its sockets open and looks like one whose runs are long. So one that
// keeps calls waiting is asked for the head, and is left only if another, asked later, answers well before it. A slow network,
// an election or a stall of this process delays all of them alike, and so moves nothing.
import { randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { translate } from "./errors.js";
import { Link, parseAddress } from "./link.js";
import { Trust } from "./trust.js";

// How long calls wait before their gateway is probed, and how long that has to answer before the others are asked.
const headStartMs = 200;
const probeLimitMs = 5000;

/** Sleeps without keeping the process alive, and says whether the signal is still good. */
function pause(ms: number, signal: AbortSignal): Promise<boolean> {
  return sleep(ms, true, { signal, ref: false }).catch(() => false);
}

export class Gateway {
  readonly calls: Link;
  /** Probes have their own connection, so as not to wait behind large messages. */
  readonly probes: Link;
  waiting = 0;
  answers = 0;
  watched = false;
  /** When it last answered a probe. */
  servedAt = -Infinity;

  constructor(url: URL, trust: Trust, private readonly headers: Headers) {
    this.calls = new Link(url, trust);
    this.probes = new Link(url, trust);
  }

  /** Asks for something that needs the leader until that is answered or the signal aborts, and says which. */
  async awaitService(signal: AbortSignal): Promise<boolean> {
    do {
      try {
        await (await this.probes.service(signal)).getHead({}, { headers: this.headers, signal });
      } catch (error) {
        if (translate(error, "").code === "unavailable") continue;
      }
      this.servedAt = performance.now();
      return true;
    } while (await pause(headStartMs / 2, signal));
    return false;
  }
}

export class Gateways {
  readonly all: Gateway[];
  current: Gateway;

  constructor(addresses: readonly string[], token: string, headers: Headers) {
    if (addresses.length === 0) throw new TypeError("no gateway address was given");
    const trust = new Trust(token);
    this.all = addresses.map((address) => new Gateway(parseAddress(address), trust, headers));
    this.current = this.all[randomInt(this.all.length)];
  }

  /** Sends later calls elsewhere, unless another call's failure has done so. */
  leave(failed: Gateway, next: Gateway = this.all[(this.all.indexOf(failed) + 1) % this.all.length]): void {
    if (this.current === failed) this.current = next;
  }

  /** Counts a call as waiting on a gateway. The caller lowers the count again. */
  begin(gateway: Gateway): void {
    gateway.waiting++;
    if (this.all.length > 1 && !gateway.watched) void this.#watch(gateway);
  }

  async #watch(gateway: Gateway): Promise<void> {
    gateway.watched = true;
    while (gateway.waiting > 0) {
      const answers = gateway.answers, isQuiet = (): boolean => gateway.waiting > 0 && gateway.answers === answers;
      await sleep(headStartMs, undefined, { ref: false });
      const rival = isQuiet() && (await this.#outrun(gateway));
      if (rival && isQuiet()) {
        this.leave(gateway, rival);
        gateway.calls.cut("it stopped answering");
      }
    }
    gateway.watched = false;
  }

  /** Probes a gateway, and returns one that does much better. */
  async #outrun(gateway: Gateway): Promise<Gateway | undefined> {
    const race = new AbortController(), { signal } = race, limit = setTimeout(() => race.abort(), probeLimitMs).unref();
    void gateway.awaitService(signal).then(() => race.abort());
    try {
      if (!(await pause(headStartMs, signal))) return undefined;
      const asked = performance.now(), others = this.all.filter((other) => other !== gateway);
      const rival = await Promise.race(others.map(async (other) => ((await other.awaitService(signal)) ? other : undefined)));
      // The slower the rival was, the less its lead proves. Two pauses let an answer be read that came during a stall.
      const silent = (await pause(headStartMs / 2 + performance.now() - asked, signal)) && (await pause(headStartMs / 2, signal));
      return silent ? rival : undefined;
    } finally {
      clearTimeout(limit);
      race.abort();
    }
  }
}
