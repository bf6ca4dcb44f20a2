// The calls that stream files and commits. Each gives every item once, whichever gateways fail meanwhile.
import type { MessageInitShape } from "@bufbuild/protobuf";

import { newId } from "./calls.js";
import { checkNames, checkObject } from "./checks.js";
import { ClusterError } from "./errors.js";
import type {
  Commit, Entry, File, FileDiff, ImportFileSchema, ImportRequestSchema, ImportResult,
} from "./gen/branchyard/v1/service_pb.js";
import type { Abortable, Transport } from "./transport.js";

const batchBytes = 1 << 20;

export async function* diff(transport: Transport, request: { id?: string; version?: bigint; path: string }): AsyncGenerator<FileDiff> {
  let seen = 0, large: FileDiff | undefined, parts: Uint8Array[] = [], missing = 0;
  const sizeOf = (side?: File): number => Number(side?.entry?.size ?? 0);
  for await (const [item, index] of transport.stream((service, options) => service.diff({ ...request, whole: true }, options), { fromNothing: true })) {
    if (index < seen) continue;
    seen++;
    if (item.dataOmitted) {
      [large, parts, missing] = [item, [], sizeOf(item.before) + sizeOf(item.after)];
    } else if (!large) {
      yield item;
    } else if (parts.push(item.part) && (missing -= item.part.length) === 0) {
      const both = Buffer.concat(parts), cut = sizeOf(large.before);
      if (large.before) large.before.data = both.subarray(0, cut);
      if (large.after) large.after.data = both.subarray(cut);
      yield { ...large, dataOmitted: false };
      large = undefined;
    }
  }
  if (large) throw new ClusterError("data_loss", `the gateway did not send all of ${large.path}`);
}

export async function* files(transport: Transport, request: { path: string; at?: bigint; oneFile?: boolean }): AsyncGenerator<{ entry: Entry; data: Buffer }> {
  const seen = new Set<string>(), pinned = { ...request };
  let entry: Entry | undefined, parts: Uint8Array[] = [], size = 0;
  for await (const [batch] of transport.stream((service, options) => service.export(pinned, options), { fromNothing: true })) {
    pinned.at = batch.version;
    for (const piece of batch.files) {
      if (piece.entry) [entry, parts, size] = [piece.entry, [], 0];
      if (!entry || seen.has(entry.path)) continue;
      parts.push(piece.data);
      if ((size += piece.data.length) < entry.size) continue;
      seen.add(entry.path);
      yield { entry, data: Buffer.concat(parts) };
    }
  }
}

export interface WatchOptions extends Abortable {
  path?: string;
  /** The default is the head. In a cluster that was restored, a version needs the client's `history`. */
  after?: bigint;
}

export async function* watch(transport: Transport, { path = "", after, signal, ...rest }: WatchOptions): AsyncGenerator<Commit> {
  checkNames("watch", rest, []);
  let history = "";
  const lists = transport.stream((service, options) => {
    const headers = new Headers(options.headers);
    if (history) headers.set("Branchyard-History", history);
    return service.watch({ path, after }, { ...options, headers });
  }, { signal });
  for await (const [list] of lists) {
    after = list.next;
    if (list.next > 0) history = list.history;
    yield* list.commits;
  }
}

/** A file's new content, perhaps with its mode, or null to delete it. */
export type Content = string | Uint8Array | { data: string | Uint8Array; mode: number } | null;

export interface ImportOptions {
  id?: string;
  tenant?: string;
  message?: string;
  /** The import conflicts if one of its paths was changed after this version. */
  base?: bigint;
}

export function importFiles(transport: Transport, contents: Readonly<Record<string, Content>>, options: ImportOptions): Promise<ImportResult> {
  checkNames("an import", options, ["id", "tenant", "message", "base"]);
  const header = { ...options, id: options.id || newId(), resendKey: newId(), try: 0 }, all = pieces(contents);
  async function* requests(): AsyncGenerator<MessageInitShape<typeof ImportRequestSchema>> {
    yield { header: { ...header, try: ++header.try } };
    let batch: typeof all = [], size = 0;
    for (const piece of all) {
      batch.push(piece);
      if ((size += 32 + (piece.path?.length ?? 0) + (piece.data?.length ?? 0)) < batchBytes) continue;
      yield { files: batch };
      [batch, size] = [[], 0];
    }
    yield { files: batch, last: true };
  }
  return transport.call((service, call) => service.import(requests(), call), { subject: `run ${header.id}`, fromNothing: true });
}

/** Deletions come before the files that take their place. */
function pieces(contents: Readonly<Record<string, Content>>): MessageInitShape<typeof ImportFileSchema>[] {
  checkObject("the files to import", contents);
  const entries = Object.entries(contents);
  if (entries.some(([path]) => path === "")) throw new TypeError("a file to import has an empty path");
  const deletions = entries.filter(([, content]) => content === null).map(([path]) => ({ path, delete: true }));
  return [...deletions, ...entries.flatMap(([path, content]) => {
    if (content === null) return [];
    const { data, mode } = typeof content === "string" || content instanceof Uint8Array ? { data: content, mode: 0 } : content;
    const bytes = typeof data === "string" ? Buffer.from(data) : data;
    return Array.from({ length: Math.ceil(bytes.length / batchBytes) || 1 }, (_, i) => ({
      ...(i === 0 && { path, mode, size: BigInt(bytes.length) }), data: bytes.subarray(i * batchBytes, (i + 1) * batchBytes),
    }));
  })];
}
