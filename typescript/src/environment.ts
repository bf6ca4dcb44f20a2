import { existsSync, readFileSync } from "node:fs";
import { homedir } from "node:os";
import { join } from "node:path";

/** Finds the cluster as the command line does: by BRANCHYARD_ADDR and BRANCHYARD_TOKEN, or else in BRANCHYARD_DIR. */
export function findCluster(): { addresses: string[]; token: string } {
  const { BRANCHYARD_ADDR, BRANCHYARD_TOKEN, BRANCHYARD_DIR, XDG_STATE_HOME } = process.env;
  const token = BRANCHYARD_TOKEN?.trim(), addresses = BRANCHYARD_ADDR?.match(/[^\s,]+/g);
  if (addresses) {
    if (!token) throw new Error("BRANCHYARD_ADDR is set, so BRANCHYARD_TOKEN is needed too");
    return { addresses, token };
  }
  const folder = BRANCHYARD_DIR || join(XDG_STATE_HOME || join(homedir(), ".local/state"), "branchyard");
  if (!existsSync(join(folder, "cluster.json"))) {
    throw new Error(`no cluster in ${folder}: start one with \`branchyard up\`, or set BRANCHYARD_ADDR and BRANCHYARD_TOKEN`);
  }
  const { members } = JSON.parse(readFileSync(join(folder, "cluster.json"), "utf8")) as { members: { role: string; http_address: string }[] };
  return {
    addresses: members.filter((member) => member.role === "gateway").map((member) => member.http_address),
    token: token || readFileSync(join(folder, "admin.token"), "utf8").trim(),
  };
}
