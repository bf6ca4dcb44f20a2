import { OpenBranch } from "./branch.js";
import { type Calls, makeCalls } from "./calls.js";
import { Campaign, type CampaignStatus } from "./campaign.js";
import { checkNames } from "./checks.js";
import { findCluster } from "./environment.js";
import { Incomplete } from "./errors.js";
import type { Commit, Entry, FileDiff, ImportResult } from "./gen/branchyard/v1/service_pb.js";
import { Run } from "./run.js";
import { argv, type Command, type RunOptions, toSpec } from "./spec.js";
import { type ClusterOptions, Transport } from "./transport.js";
import { type Content, diff, files, importFiles, type ImportOptions, watch, type WatchOptions } from "./workspace.js";

/** A client. It moves to another gateway when one fails, waits as refusals ask, and gives up after its patience. */
export class Cluster {
  /** Every call of the API that does not stream, under the same rules. */
  readonly api: Calls;
  readonly #transport: Transport;

  constructor(options: ClusterOptions) {
    this.#transport = new Transport(options);
    this.api = makeCalls(this.#transport);
  }

  /** Finds the cluster as the command line does. */
  static fromEnvironment(options: Omit<ClusterOptions, "addresses" | "token"> = {}): Cluster {
    return new Cluster({ ...findCluster(), ...options });
  }

  /** Starts an agent, and returns once it is accepted. Starting an id again starts nothing. */
  async start(command: Command, options: RunOptions = {}): Promise<Run> {
    return this.run((await this.api.run({ spec: toSpec(options, command), detach: true })).id);
  }

  /** Stores a run, which starts when its turn comes. */
  async queue(command: Command, options: RunOptions = {}): Promise<Run> {
    return this.run((await this.api.queueRun(toSpec(options, command))).id);
  }

  /** Starts a run that lands the changes that an ended run kept. */
  apply(run: string, { depends = [], check = [], ...options }: RunOptions & { depends?: string[]; check?: Command } = {}): Promise<Run> {
    return this.start([], { ...options, apply: { run, depends, check: argv(check) } });
  }

  /** Starts a run that undoes another's commit. */
  revert(run: string, options: RunOptions = {}): Promise<Run> {
    return this.start([], { ...options, revert: { run } });
  }

  /** Starts a run that waits for commands. Opening an id again returns the same branch. */
  async open(options: RunOptions = {}): Promise<OpenBranch> {
    return this.branch((await this.start([], { ...options, open: true })).id);
  }

  /** Returns a run that was started before, perhaps by another process. */
  run(id: string): Run {
    return new Run(this.#transport, this.api, id);
  }

  /** Returns a branch that was opened before. */
  branch(id: string): OpenBranch {
    return new OpenBranch(this.#transport, this.api, id);
  }

  /** Returns a campaign, by default of the token's tenant. */
  campaign(name: string, tenant = ""): Campaign {
    return new Campaign(this.api, name, tenant);
  }

  /** Lists a tenant's campaigns, or all that the token may see, newest first. It throws Incomplete if there are too many. */
  async campaigns(tenant = ""): Promise<CampaignStatus[]> {
    const { campaigns, omitted } = await this.api.listCampaigns({ tenant });
    if (omitted) throw new Incomplete(`the list lacks the ${omitted} oldest campaigns`, campaigns);
    return campaigns;
  }

  /** Returns the newest version. */
  async head(): Promise<bigint> {
    return (await this.api.getHead({})).version;
  }

  /** Returns a file's content or a link's target. */
  async read(path: string, at?: bigint): Promise<Buffer> {
    let content: Buffer = Buffer.alloc(0);
    for await (const { data } of files(this.#transport, { path, at, oneFile: true })) content = data;
    return content;
  }

  /** Yields each file at or under a path in one snapshot, in no particular order. */
  files(path = "", at?: bigint): AsyncGenerator<{ entry: Entry; data: Buffer }> {
    return files(this.#transport, { path, at });
  }

  /** Yields a directory's entries in one snapshot, sorted by name. */
  async *list(path = "", at?: bigint): AsyncGenerator<Entry> {
    let after = "";
    do {
      const page = await this.api.list({ path, at, after });
      yield* page.entries;
      [at, after] = [page.version, page.next];
    } while (after);
  }

  /** Yields the kept commits that changed anything at or under a path, newest first. */
  async *log({ path = "", tenant = "", at, ...rest }: { path?: string; tenant?: string; at?: bigint } = {}): AsyncGenerator<Commit> {
    checkNames("log", rest, []);
    do {
      const page = await this.api.log({ path, tenant, at });
      yield* page.commits;
      at = page.next;
    } while (at);
  }

  /** Yields every later commit that changes anything at or under a path, in order. It throws HistoryChanged after a restore. */
  watch(options: WatchOptions = {}): AsyncGenerator<Commit> {
    return watch(this.#transport, options);
  }

  /** Yields each file that a version changed, with both sides whole. */
  diff(version: bigint, path = ""): AsyncGenerator<FileDiff> {
    return diff(this.#transport, { version, path });
  }

  /** Lands some files as one commit. The result's receipt says whether it committed. */
  async importFiles(contents: Readonly<Record<string, Content>>, options: ImportOptions = {}): Promise<ImportResult> {
    return importFiles(this.#transport, contents, options);
  }

  /** Drops the client's connections. A process can exit without this. */
  close(): void {
    this.#transport.close();
  }
}
