// What can go wrong in a call to a cluster. An agent that fails is not an error: its receipt says so.
import { ConnectError } from "@connectrpc/connect";
import { codeToString } from "@connectrpc/connect/protocol-connect";

import type { Receipt } from "./gen/branchyard/v1/run_pb.js";
import { RefusalSchema } from "./gen/branchyard/v1/service_pb.js";

/** A call that failed. `code` is a Connect error code, such as "not_found" or "unavailable". */
export class ClusterError extends Error {
  constructor(readonly code: string, message: string) {
    super(message);
    this.name = new.target.name;
  }
}

/** Nothing was accepted, because of a quota. */
export class Refused extends ClusterError {
  constructor(readonly quota: string, readonly retryAfterMs: number, message: string) {
    super("resource_exhausted", message);
  }
}

/** The call may have taken effect, or may yet. Running the same id again is safe, and gives its receipt. */
export class OutcomeUnknown extends ClusterError {
  constructor(subject: string, failure: ClusterError) {
    super("unavailable", `the outcome of ${subject} is not known: ${failure.message}`);
  }
}

/** The cluster has another history than the client was given, as after a restore. Its saved versions are void. */
export class HistoryChanged extends ClusterError {
  constructor(message: string) {
    super("failed_precondition", message);
  }
}

/** A list was cut short. `items` has the part that could be had. */
export class Incomplete<Item> extends ClusterError {
  constructor(message: string, readonly items: Item[]) {
    super("out_of_range", message);
  }
}

/** A command could not run in an open branch, or not to its end, because the run has its receipt. */
export class BranchEnded extends ClusterError {
  constructor(readonly receipt: Receipt) {
    super("failed_precondition", `branch ${receipt.id} was ${receipt.outcome}. ${receipt.detail}`);
  }
}

/** A failure that no gateway reported. `sent` is false if the request never left this process. */
export class Unreached extends ClusterError {
  constructor(address: string, cause: unknown, readonly sent: boolean) {
    super("unavailable", `gateway ${address}: ${ConnectError.from(cause).rawMessage}`);
  }
}

/** Returns this package's error for one that Connect threw. */
export function translate(error: unknown, address: string): ClusterError {
  if (error instanceof ClusterError) return error;
  // A gateway's own errors come with the headers of its reply. Connect makes up the others, with any code.
  if (!(error instanceof ConnectError) || !/^application\/(json|connect\+)/.test(error.metadata.get("Content-Type") ?? "")) {
    return new Unreached(address, error, true);
  }
  const [refusal] = error.findDetails(RefusalSchema), code = codeToString(error.code);
  if (refusal) return new Refused(refusal.quota, refusal.retryAfterMs, error.rawMessage);
  if (code === "failed_precondition" && error.metadata.has("Branchyard-History")) return new HistoryChanged(error.rawMessage);
  return new ClusterError(code === "canceled" || code === "deadline_exceeded" ? "unavailable" : code, error.rawMessage);
}
