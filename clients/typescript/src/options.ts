/** Checks the types of arguments at run time, because JavaScript and parsed JSON have no tsc. */

type TypeName = "string" | "number" | "boolean" | "function" | "object" | "Date" | "iterable";

/** The accepted types of every option of `T`. */
export type OptionTypes<T> = { [Name in keyof T]-?: TypeName[] };

/** Distinguishes the objects that would lose their content if read as a record of properties. */
function getTypeName(value: unknown): string {
  if (value === null) return "null";
  if (typeof value !== "object") return typeof value;
  if (value instanceof Date) return "Date";
  if (Symbol.iterator in value) return "iterable";
  // An instance of an application's class has the tag "Object", unlike a Promise or an ArrayBuffer.
  const tag = Object.prototype.toString.call(value).slice("[object ".length, -1);
  return tag === "Object" || tag === "Module" ? "object" : tag;
}

export function checkType<T>(name: string, value: T, ...typeNames: TypeName[]): T {
  const typeName = getTypeName(value);
  if (!typeNames.includes(typeName as TypeName)) {
    throw new TypeError(`${name} has the type ${typeName}; expected ${typeNames.join(" or ")}`);
  }
  return value;
}

/** Refuses an unknown option, and one of another type. `undefined` stands for an absent option. */
export function checkOptions<T extends object>(options: T, types: OptionTypes<T>): T {
  for (const name in checkType("options", options, "object")) {
    const value = options[name];
    if (value === undefined) continue;
    if (!Object.hasOwn(types, name)) {
      throw new TypeError(`option "${name}" is unknown; expected ${Object.keys(types).join(", ")}`);
    }
    checkType(name, value, ...types[name]);
  }
  return options;
}
