// What the compiler would refuse, for callers in plain JavaScript. A guard that was misspelt and ignored could land what was not meant to.
import { type DescField, type DescMessage, ScalarType } from "@bufbuild/protobuf";

/** Refuses what keeps its entries elsewhere than in its own properties, as a Map or a promise does, and so would seem empty. */
export function checkObject(what: string, value: unknown): void {
  if (Object.prototype.toString.call(value) !== "[object Object]" || Symbol.iterator in (value as object)) {
    throw new TypeError(`${what} must be an object of names and values, as Object.fromEntries makes`);
  }
}

/** Refuses options that have another name than these. */
export function checkNames(what: string, options: object, names: readonly string[]): void {
  checkObject(`the options of ${what}`, options);
  const unknown = Object.keys(options).find((name) => !names.includes(name));
  if (unknown !== undefined) throw new TypeError(`${what} has no option ${JSON.stringify(unknown)}`);
}

/** Refuses what the encoder would drop or bend, at any depth. That checks the numbers itself. */
export function checkMessage(what: string, schema: DescMessage, init: object): void {
  checkNames(what, init, ["$typeName", "$unknown", ...schema.members.map((member) => member.localName)]);
  for (const member of schema.members) {
    const value: unknown = (init as Record<string, unknown>)[member.localName];
    if (value === undefined || value === null) continue;
    if (member.kind === "field") {
      checkField(member, value);
      continue;
    }
    const chosen = value as { case?: string; value?: unknown }, field = member.fields.find(({ localName }) => localName === chosen.case);
    checkNames(member.localName, chosen, ["case", "value"]);
    if (field) checkField(field, chosen.value);
    else if (chosen.case !== undefined) throw new TypeError(`${member.localName} has no case ${JSON.stringify(chosen.case)}`);
  }
}

function checkField(field: DescField, value: unknown): void {
  const name = field.localName;
  if (field.fieldKind === "list" && !Array.isArray(value)) throw new TypeError(`${name} must be an array`);
  if (field.fieldKind === "map") checkObject(name, value);
  const items: unknown[] = field.fieldKind === "list" || field.fieldKind === "map" ? Object.values(value as object) : [value];
  for (const item of items) {
    if (field.message) checkMessage(name, field.message, item as object);
    else if (field.scalar === ScalarType.BOOL && typeof item !== "boolean") throw new TypeError(`${name} must be true or false`);
    else if (field.scalar === ScalarType.STRING && typeof item !== "string") throw new TypeError(`${name} takes only text`);
  }
}
