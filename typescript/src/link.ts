// One HTTP/2 connection to a gateway.
import type { Http2Session } from "node:http2";
import { BlockList, isIPv6 } from "node:net";
import { addAbortSignal } from "node:stream";

import { type Client, Code, ConnectError, createClient } from "@connectrpc/connect";
import { createConnectTransport, Http2SessionManager } from "@connectrpc/connect-node";

import { ClusterError, Unreached } from "./errors.js";
import { Branchyard } from "./gen/branchyard/v1/service_pb.js";
import type { Trust } from "./trust.js";

export type Service = Client<typeof Branchyard>;

interface Connection {
  session: Http2SessionManager;
  service: Service;
}

const connectMs = 3000;
// A connection is pinged after so many beats in which nothing was read, and then given up.
const beatMs = 500, pingAfterBeats = 2, deadAfterBeats = 6;

const loopback = new BlockList();
loopback.addSubnet("127.0.0.0", 8);
loopback.addAddress("::1", "ipv6");

/** Without a scheme, all addresses but loopback use TLS. */
export function parseAddress(address: string): URL {
  const full = address.includes("://") ? address : `https://${address}`;
  if (!URL.canParse(full) || !/^https?:\/\/.*:\d+\/?$/.test(full)) {
    throw new TypeError(`${JSON.stringify(address)} is not a gateway's address: use HOST:PORT`);
  }
  const host = new URL(full).hostname.replace(/^\[|\]$/g, "");
  const local = host === "localhost" || loopback.check(host, isIPv6(host) ? "ipv6" : "ipv4");
  return new URL(local && full !== address ? `http://${address}` : full);
}

/** A Link connects when it is first used, and again after it has broken or been cut. */
export class Link {
  #open?: Promise<Connection>;

  constructor(readonly url: URL, private readonly trust: Trust) {}

  /** If this fails, nothing has been sent. What the service's calls have left unread is dropped once the signal aborts. */
  async service(signal?: AbortSignal): Promise<Service> {
    const { session, service } = await this.#connection();
    return signal ? serviceOn(session, signal) : service;
  }

  async #connection(): Promise<Connection> {
    const open = (this.#open ??= this.#connect());
    try {
      const connection = await open;
      if (!["closed", "error"].includes(connection.session.state())) return connection;
      if (this.#open === open) this.#open = undefined;
      return await (this.#open ??= this.#connect());
    } catch (error) {
      if (this.#open === open) this.#open = undefined;
      throw error instanceof ClusterError ? error : new Unreached(this.url.host, error, false);
    }
  }

  /** Fails the calls that are under way. */
  cut(reason: string): void {
    this.#open?.then(({ session }) => session.abort(new Error(reason)), () => {});
    this.#open = undefined;
  }

  async #connect(): Promise<Connection> {
    const limit = AbortSignal.timeout(connectMs);
    const session = new Http2SessionManager(this.url, {}, this.url.protocol === "https:" ? await this.trust.options(this.url, limit) : {});
    const giveUp = (): void => session.abort(new Error("connecting timed out"));
    limit.throwIfAborted();
    limit.addEventListener("abort", giveUp);
    const state = await session.connect();
    limit.removeEventListener("abort", giveUp);
    if (state === "error") throw session.error();
    return { session, service: serviceOn(session) };
  }
}

const watched = new WeakSet<Http2Session>();

/**
 * Ends a connection that is dead though its gateway lives, or that has no other to be compared with. Any byte is a sign of life,
 * since on a slow link a ping waits behind an upload. Connect's own pings heed only responses, and not window updates.
 */
function endIfSilent(connection: Http2Session): void {
  if (watched.has(connection)) return;
  watched.add(connection);
  let read = 0, silent = 0;
  const beat = setInterval(() => {
    if (connection.destroyed) return clearInterval(beat);
    const { bytesRead } = connection.socket;
    [read, silent] = [bytesRead, bytesRead === read ? silent + 1 : 0];
    if (silent === pingAfterBeats) connection.ping(() => {});
    if (silent === deadAfterBeats) connection.destroy(new ConnectError("PING timed out", Code.Unavailable));
  }, beatMs).unref();
}

function serviceOn(session: Http2SessionManager, signal?: AbortSignal): Service {
  const sessionManager: Pick<Http2SessionManager, "authority" | "request" | "notifyResponseByteRead"> = {
    authority: session.authority,
    notifyResponseByteRead: (stream) => session.notifyResponseByteRead(stream),
    request: async (...request) => {
      const stream = await session.request(...request);
      stream.session?.unref(); // see alive.ts
      if (stream.session) endIfSilent(stream.session);
      return signal ? addAbortSignal(signal, stream) : stream; // Connect only closes a stream, which then holds what is unread
    },
  };
  return createClient(Branchyard, createConnectTransport({ httpVersion: "2", baseUrl: sessionManager.authority, sessionManager, acceptCompression: [] }));
}
