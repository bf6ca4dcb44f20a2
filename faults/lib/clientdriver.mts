// The TypeScript client's driver, as internal/check/clientrules describes it.
import { Cluster, ClusterError } from "branchyard";

const agent = 'printf working; echo done >"$BRANCHYARD_RUN"';
const kinds: Record<string, string> = { OutcomeUnknown: "unknown", Refused: "refused", HistoryChanged: "history", NeedsRepair: "conflict" };

async function step(cluster: Cluster, verb: string, name: string): Promise<string> {
  const words: string[] = [];
  switch (verb) {
    case "start":
    case "queue":
      await cluster[verb](agent, { id: name });
      return "started";
    case "open":
      await cluster.open({ id: name });
      return "started";
    case "campaign":
      await cluster.campaign(name).start([1, 2].map((n) => ({ id: `${name}-${n}`, command: agent })));
      return "started";
    case "retry":
      await cluster.campaign(name).retry();
      return "started";
    case "finish":
      return `${(await cluster.campaign(name).wait()).committed}`;
    case "wait":
    case "kill":
      return (await cluster.run(name)[verb]()).outcome;
    case "tenant":
      await cluster.api.setTenant({ tenant: { name, weight: 2 } });
      return "set";
    case "exec":
      return (await cluster.branch(name).exec(["tee", name], { stdin: "typed" })).stdout.toString();
    case "commit":
      return (await cluster.branch(name).commit()).outcome;
    case "logs":
      for await (const frame of cluster.run(name).logs({ follow: true })) if (!frame.stderr) words.push(Buffer.from(frame.data).toString());
      return words.join("");
    case "diff":
      for await (const { path, before, after } of cluster.run(name).diff()) words.push(`${path}:${before?.data.length ?? 0}:${after?.data.length ?? 0}`);
      return words.join(" ");
    case "files":
      for await (const { entry, data } of cluster.files(name)) words.push(`${entry.path}:${data.length}`);
      return words.toSorted().join(" ");
    case "watch":
      for await (const { version } of cluster.watch({ after: 0n })) if (words.push(`${version}`) === Number(name)) break;
      return words.join(" ");
    case "import":
      return (await cluster.importFiles({ [`in${name}/empty`]: "", [`in${name}/large`]: new Uint8Array(9 << 20) }, { id: name })).receipt!.outcome;
    default:
      throw new Error(`no such step: ${verb}`);
  }
}

const cluster = Cluster.fromEnvironment({ patienceMs: Number(process.argv[2]) * 1000 });
for (const text of process.argv.slice(3)) {
  const [verb, name] = text.split(":");
  console.log(await step(cluster, verb, name).catch((error: unknown) => {
    if (!(error instanceof ClusterError)) throw error;
    console.error(error.message);
    return kinds[error.name] ?? error.code.replace("unauthenticated", "unavailable");
  }));
}
