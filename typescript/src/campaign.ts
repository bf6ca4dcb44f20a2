// Campaigns: named groups of runs that the cluster stores, and starts as their turns come.
import { Readable } from "node:stream";
import { buffer } from "node:stream/consumers";
import { pipeline } from "node:stream/promises";
import { createGzip } from "node:zlib";

import type { Calls } from "./calls.js";
import { checkObject } from "./checks.js";
import { type Campaign as CampaignStatus, ControlCampaignRequest_Action as Action, type StartCampaignResult } from "./gen/branchyard/v1/campaign_pb.js";
import { argv, type Command, type RunOptions, toSpec } from "./spec.js";
import type { Abortable } from "./transport.js";

export type { CampaignStatus };

/** A command, or the fields of a line of a campaign's file. `after` names the runs that must succeed first. */
export type CampaignRun = Command | { command: Command; id?: string; env?: Record<string, string>; message?: string; after?: readonly string[] };

/** These apply to each run that one call adds. `parallel` limits how many of the campaign's are under way at once. */
export type CampaignOptions = Omit<RunOptions, "id" | "tenant"> & { parallel?: number };

/** Says whether every run has committed, or was a dry run whose agent succeeded. */
export function succeeded(status: CampaignStatus): boolean {
  return status.committed + status.dryRuns === status.total;
}

/** A campaign, which need not exist yet. Each method is that of `branchyard campaign`. */
export class Campaign {
  constructor(private readonly calls: Calls, readonly name: string, readonly tenant: string) {}

  /** Queues those of some runs that the campaign does not have yet: all of them, or none. It is safe to repeat. */
  async start(runs: Iterable<CampaignRun> | AsyncIterable<CampaignRun>, { parallel, ...options }: CampaignOptions = {}): Promise<StartCampaignResult> {
    if (typeof runs === "string") throw new TypeError("a campaign needs a list of runs, not one run");
    if ("tenant" in options) throw new TypeError("name the tenant in cluster.campaign(name, tenant)");
    const defaults = toSpec({ ...options, tenant: this.tenant }), gzip = createGzip({ level: 1 });
    const [linesGzip] = await Promise.all([buffer(gzip), pipeline(Readable.from(lines(runs)), gzip)]);
    return this.calls.startCampaign({ name: this.name, defaults, linesGzip, parallel });
  }

  status(): Promise<CampaignStatus> {
    return this.calls.getCampaign({ name: this.name, tenant: this.tenant });
  }

  /** Waits until every run has ended, whatever the outcomes. Until then it calls `onProgress` twice a second. */
  async wait({ onProgress, signal }: Abortable & { onProgress?: (status: CampaignStatus) => unknown } = {}): Promise<CampaignStatus> {
    for (;;) {
      const status = await this.calls.getCampaign({ name: this.name, tenant: this.tenant, wait: true }, { signal });
      if (status.state === "done") return status;
      await onProgress?.(status);
    }
  }

  /** Starts no more runs. Those that are live go on. */
  pause(): Promise<CampaignStatus> {
    return this.#control(Action.PAUSE);
  }

  resume(): Promise<CampaignStatus> {
    return this.#control(Action.RESUME);
  }

  /** Kills each run that has not ended. */
  cancel(): Promise<CampaignStatus> {
    return this.#control(Action.CANCEL);
  }

  /** Queues each run that failed or was killed again. Its id is the first one, with ".retry" and a count. */
  retry(): Promise<CampaignStatus> {
    return this.#control(Action.RETRY);
  }

  /** Forgets a campaign that is done. Its runs keep their receipts. */
  remove(): Promise<CampaignStatus> {
    return this.#control(Action.REMOVE);
  }

  #control(action: Action): Promise<CampaignStatus> {
    return this.calls.controlCampaign({ name: this.name, tenant: this.tenant, action });
  }
}

/** Yields a campaign's file in large pieces, since each costs a trip to the thread that compresses. */
async function* lines(runs: Iterable<CampaignRun> | AsyncIterable<CampaignRun>): AsyncGenerator<string> {
  let text = "";
  for await (const run of runs) {
    const line: Exclude<CampaignRun, Command> = typeof run === "object" && "command" in run ? run : { command: run };
    if (line.env !== undefined && line.env !== null) checkObject("env", line.env);
    text += `${JSON.stringify({ ...line, command: argv(line.command) })}\n`;
    if (text.length >= 1 << 16) {
      yield text;
      text = "";
    }
  }
  yield text;
}
