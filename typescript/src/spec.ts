// What a caller says about a run.
import { create, type MessageInitShape } from "@bufbuild/protobuf";

import { checkMessage, checkObject } from "./checks.js";
import { type RunSpec, RunSpecSchema } from "./gen/branchyard/v1/run_pb.js";

/** An array is a program and its arguments. A string is given to `sh -c`. */
export type Command = string | readonly string[];

type Fields = Exclude<MessageInitShape<typeof RunSpecSchema>, RunSpec>;

/** The fields of the API's RunSpec, which are the options of `branchyard run`. */
export type RunOptions = Omit<Fields, "command" | "env" | "repairCommand"> & {
  env?: Readonly<Record<string, string>>;
  repairCommand?: Command;
};

export function argv(command: Command): string[] {
  return typeof command === "string" ? ["sh", "-c", command] : [...command];
}

export function toSpec(options: RunOptions, command: Command = []): RunSpec {
  checkObject("the options of a run", options);
  const { env = {}, repairCommand = [], ...fields } = options;
  if ("command" in fields) throw new TypeError('a run has no option "command"');
  checkObject("env", env);
  const pairs = Object.entries(env).map(([name, value]) => `${name}=${value}`);
  const init = { ...fields, command: argv(command), repairCommand: argv(repairCommand), env: pairs };
  checkMessage("a run", RunSpecSchema, init);
  return create(RunSpecSchema, init);
}

/** Returns a name in the text form that this package takes and gives. Nearly every name is its own. */
export function quotePath(name: string | Uint8Array): string {
  const bytes = Buffer.from(name), text = bytes.toString();
  if (!text.startsWith('"') && bytes.equals(Buffer.from(text))) return text;
  return `"${bytes.toString("hex").replace(/../g, "\\x$&")}"`;
}
