// Every call of the API that does not stream, made safe to repeat: a run gets its id before the first try, and a change its fence.
import { createHash, randomBytes } from "node:crypto";

import { create, type DescMethod, fromBinary, type Message, toBinary } from "@bufbuild/protobuf";
import type { CallOptions } from "@connectrpc/connect";

import { checkMessage } from "./checks.js";
import { type ControlCampaignRequest, ControlCampaignRequest_Action, type StartCampaignRequest } from "./gen/branchyard/v1/campaign_pb.js";
import type { RunSpec } from "./gen/branchyard/v1/run_pb.js";
import { Branchyard, FenceSchema, type RunRequest } from "./gen/branchyard/v1/service_pb.js";
import type { Service } from "./link.js";
import type { Sending, Transport } from "./transport.js";

type Methods = typeof Branchyard.method;
type Unary = { [Name in keyof Methods]: Methods[Name]["methodKind"] extends "unary" ? Name : never }[keyof Methods];

export type Calls = {
  [Name in Unary]: (request: Parameters<Service[Name]>[0], how?: Pick<Sending, "signal" | "uncertain">) => ReturnType<Service[Name]>;
};

/** Returns an id that nobody else will choose. */
export function newId(): string {
  return randomBytes(12).toString("hex");
}

export function makeCalls(transport: Transport): Calls {
  const unary = Branchyard.methods.filter((method) => method.methodKind === "unary");
  return Object.fromEntries(unary.map((method) => [method.localName, (init: Record<string, unknown>, how?: Sending) => call(transport, method, init, how)])) as Calls;
}

async function call(transport: Transport, method: DescMethod, init: Record<string, unknown>, how?: Sending): Promise<unknown> {
  checkMessage(method.localName, method.input, init);
  // Copying it so finds a value that does not fit its field, which is the caller's error and no gateway's.
  const request = fromBinary(method.input, toBinary(method.input, create(method.input, init))), fields = method.input.field, id = newId();
  const subject = identify(method, request), uncertain = how?.uncertain || (request as Partial<RunRequest>).resent;
  return transport.call(async (service, options, resent) => {
    // Each try is tied to the position just before it, so one that was given up on cannot undo a later call.
    const { position = 0n } = fields.fence || fields.fencePosition ? await service.getHead({}, options) : {};
    const extra = { fence: create(FenceSchema, { position, id }), fencePosition: position, fenceId: id, resent };
    const send = service[method.localName as Unary] as (request: object, options: CallOptions) => Promise<unknown>;
    return send({ ...request, ...Object.fromEntries(Object.entries(extra).filter(([name]) => fields[name])) }, options);
  }, { ...how, subject, uncertain });
}

/** Names what a request starts or lands, and gives a run an id if it has none. */
function identify(method: DescMethod, request: Message): string {
  switch (method.localName as Unary) {
    case "run": {
      const { spec } = request as RunRequest;
      return spec ? `run ${(spec.id ||= newId())}` : "";
    }
    case "queueRun":
    case "setPolicy":
      return `run ${((request as RunSpec).id ||= newId())}`;
    case "commit":
    case "close":
      return `branch ${(request as RunSpec).id}`;
    case "startCampaign": {
      const digest = createHash("sha256").update(toBinary(method.input, request)).digest("hex");
      return `request ${digest.slice(0, 12)} to campaign ${(request as StartCampaignRequest).name}`;
    }
    case "controlCampaign": {
      const { tenant, name, action } = request as ControlCampaignRequest;
      return action === ControlCampaignRequest_Action.RETRY ? `the retry of campaign ${tenant && `${tenant}/`}${name}` : "";
    }
    default:
      return "";
  }
}
