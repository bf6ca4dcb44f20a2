// A token names its cluster's authority, and is sent only to a gateway whose certificate that authority signed.
import { createHash, X509Certificate } from "node:crypto";
import { once } from "node:events";
import tls from "node:tls";

import { ClusterError } from "./errors.js";

/** Trust is what a token says of the gateways that may see it. */
export class Trust {
  readonly #fingerprint: string;
  readonly #oldestGeneration: number;
  #authority = "";

  constructor(token: string) {
    const parts = /^by1\.([\w-]+)\.(?:(\d+)-)?[!-~]+$/.exec(token);
    if (!parts) throw new TypeError('this is not a Branchyard token: those start with "by1."');
    this.#fingerprint = parts[1];
    this.#oldestGeneration = Number(parts[2] ?? 0);
  }

  /** Returns the options under which a connection reaches only this cluster's gateways. */
  async options(url: URL, signal: AbortSignal): Promise<tls.ConnectionOptions> {
    this.#authority ||= await this.#fetchAuthority(url, signal);
    return {
      ca: this.#authority, servername: "branchyard", minVersion: "TLSv1.3", rejectUnauthorized: true,
      checkServerIdentity: (name, leaf) => tls.checkServerIdentity(name, leaf) ?? this.#objection(url, leaf),
    };
  }

  /** A gateway's chain ends with the authority. This handshake only fetches that, and sends nothing. */
  async #fetchAuthority(url: URL, signal: AbortSignal): Promise<string> {
    const host = url.hostname.replace(/^\[|\]$/g, "");
    const socket = tls.connect({ host, port: Number(url.port || 443), rejectUnauthorized: false });
    try {
      await once(socket, "secureConnect", { signal });
      let last = socket.getPeerCertificate(true);
      while (last.issuerCertificate && last.issuerCertificate !== last) last = last.issuerCertificate;
      const pem = new X509Certificate(last.raw).toString();
      if (createHash("sha256").update(pem).digest().toString("base64url", 0, 18) !== this.#fingerprint) {
        throw new ClusterError("unauthenticated", `the token is for another cluster than the one at ${url.host}`);
      }
      return pem;
    } finally {
      socket.destroy();
    }
  }

  #objection(url: URL, leaf: tls.PeerCertificate): Error | undefined {
    if (![leaf.subject.OU].flat().includes("gateway")) return new Error(`${url.host} is not a gateway`);
    if (Date.parse(leaf.valid_from) < this.#oldestGeneration * 1000) return new Error(`the certificate of ${url.host} has been retired`);
    return undefined;
  }
}
