// What the TypeScript package does besides the cases that all clients share. The default tenant's check refuses a file named "bad".
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";

import { BranchEnded, CheckFailed, Cluster, HistoryChanged, NeedsRepair, quotePath, succeeded } from "branchyard";

const cluster = Cluster.fromEnvironment();

async function all<Item>(items: AsyncIterable<Item>): Promise<Item[]> {
  const list = [];
  for await (const item of items) list.push(item);
  return list;
}

async function land(command: string): Promise<bigint> {
  const receipt = await (await cluster.start(command)).wait();
  assert.equal(receipt.outcome, "committed", receipt.detail);
  return receipt.version;
}

// An open branch repairs a conflict, refreshes, and mends a failed check.
const first = await land("echo 1 >n; echo 1 >m");
const branch = await cluster.open({ env: { WORD: "a=b" } });
await branch.write("n", `${Number(await branch.read("n")) + 1}`);
await land("echo 10 >n");
await assert.rejects(branch.commit(), (error) => error instanceof NeedsRepair && error.conflict.stale[0].path === "n");
await branch.write("n", `${Number(await branch.read("n")) + 1}`);
assert.equal((await branch.exec('cat m; echo "$WORD"; touch bad; exit 3')).stdout.toString(), "1\na=b\n");
await land("echo 2 >m");
assert.deepEqual((await branch.refresh()).stale.map((item) => item.path), ["m"]);
await assert.rejects(branch.read("missing"), { code: "not_found" });
await assert.rejects(branch.commit({ mend: true }), CheckFailed);
await branch.exec(["rm", "bad"]);
const bytes = Buffer.from(Array.from({ length: 700_000 }, (_, i) => i % 251));
await branch.write("binary", [bytes.subarray(0, 5), bytes.subarray(5)]);
assert.ok((await branch.extend(1000)) > 1000);
assert.equal((await branch.commit({ message: "Count" })).outcome, "committed");
await assert.rejects(branch.exec("true"), BranchEnded);
assert.deepEqual([await cluster.read("binary"), `${await cluster.read("n")}`, `${await cluster.read("n", first)}`], [bytes, "11", "1\n"]);
assert.deepEqual((await all(cluster.log({ path: "n" }))).map((commit) => commit.message === "Count"), [true, false, false]);

// A command that is aborted is killed, and input that fails writes nothing. A snapshot goes on in another run.
const other = await cluster.open(), stop = new AbortController();
await assert.rejects(other.exec("echo begun; sleep 1000", { signal: stop.signal, onStdout: () => stop.abort() }), { name: "AbortError" });
await assert.rejects(other.write("half", (function* () { yield bytes; throw new RangeError("the source broke off"); })()), RangeError);
await other.write("kept", "1");
const fromSnapshot = await other.snapshot();
assert.equal((await other.close()).reason, "closed");
assert.equal((await (await cluster.start("[ -e kept ] && [ ! -e half ]", { fromSnapshot })).wait()).outcome, "committed");

// A dry run is applied, and reverted.
const draft = await cluster.start("echo 1 >drafted", { dryRun: true });
await draft.wait();
const applied = await (await cluster.apply(draft.id, { check: "[ -e drafted ]" })).wait();
assert.deepEqual((await all(cluster.diff(applied.version))).map((diff) => diff.path), ["drafted"]);
await (await cluster.revert(applied.id)).wait();
await assert.rejects(cluster.read("drafted"), { code: "not_found" });

// Odd names and long lists come whole.
const odd = [quotePath('"quoted'), quotePath(Uint8Array.of(0xff))];
await cluster.importFiles(Object.fromEntries([...odd, ...Array.from({ length: 12_000 }, (_, i) => `many/${i}`)].map((path) => [path, path])));
for (const path of odd) assert.equal(`${await cluster.read(path)}`, path);
assert.equal(new Set((await all(cluster.list("many"))).map((entry) => entry.path)).size, 12_000);
assert.equal((await cluster.importFiles({ n: null, "n/inner": "x" }, { base: first })).receipt?.outcome, "aborted");

const campaign = cluster.campaign("mixed");
await campaign.start([{ id: "one", command: ["touch", "one"] }, { command: "cp one two", after: ["one"] }, "touch bad"], { parallel: 2 });
const status = await campaign.wait();
assert.deepEqual([status.committed, status.failures[0].reason, succeeded(status)], [2, "check_failed", false]);
assert.ok((await cluster.campaigns()).some(({ name }) => name === "mixed"));

// An upload is not cut because a ping waits behind it. The link takes 4 KB each 20 ms, so a megabyte outlasts any ping.
const [host, port] = process.env.GATEWAY!.split(":"), token = process.env.TOKEN!;
let connections = 0;
const link = createServer((near) => {
  const far = connect(Number(port), host).unref().on("error", () => near.destroy());
  connections++;
  far.pipe(near.unref().on("error", () => far.destroy()));
  const pump = setInterval(() => far.write(near.read(Math.min(near.readableLength, 4096) || 1) ?? ""), 20).unref();
  near.on("close", () => clearInterval(pump));
}).listen(0, "127.0.0.1").unref();
await once(link, "listening");
const distant = new Cluster({ addresses: [`127.0.0.1:${(link.address() as AddressInfo).port}`], token });
assert.deepEqual([(await distant.importFiles({ large: randomBytes(1e6) })).receipt?.outcome, connections], ["committed", 1]);

// A stream that is left without a `break` must not keep this program from ending.
await cluster.watch({ after: 0n }).next();

// The caller's mistakes are named at once, and start nothing.
await assert.rejects(cluster.start("touch x", { dry_run: true } as object), /no option "dry_run"/);
await assert.rejects(cluster.start("touch x", { autoApply: { checks: ["false"] } } as object), /no option "checks"/);
await assert.rejects(cluster.apply(draft.id, { depends: "dep" } as object), /depends must be an array/);
await assert.rejects(cluster.importFiles({ x: "" }, { dryRun: true } as object), /no option "dryRun"/);
const map = new Map([["x", "1"]]) as never;
await assert.rejects(cluster.importFiles(map), /files to import must be an object/);
await assert.rejects(cluster.start("touch x", { env: map }), /env must be an object/);
await assert.rejects(cluster.start("touch x", map), /options of a run must be an object/);
await assert.rejects(cluster.campaign("mapped").start([{ command: "touch x", env: map }]), /env must be an object/);
await assert.rejects(cluster.api.run({ spec: { command: ["touch", "x"], dry_run: true } } as object), /no option "dry_run"/);
await assert.rejects(cluster.start("touch x", { timeoutMs: -1 }), /timeout_ms/);
await assert.rejects(Cluster.fromEnvironment({ history: "another" }).head(), HistoryChanged);
assert.throws(() => new Cluster({ addresses: ["nowhere"], token: "by1.a.b" }), /HOST:PORT/);
