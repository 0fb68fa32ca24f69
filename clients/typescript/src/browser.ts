import { Client, type ClientSettings, SETTING_TYPES } from "./client.js";
import { checkOptions } from "./options.js";
import { isWebSocketAddress, openWebSocket } from "./transport.js";

export * from "./api.js";

/** Connects to one of `addresses`, which are the nodes' HTTP ports as ws:// or wss:// URLs. */
export async function connect(
  addresses: string | string[],
  settings: ClientSettings = {},
): Promise<Client> {
  const list = [addresses].flat().join(",").split(",");
  if (!list.every((address) => isWebSocketAddress(address.trim()))) {
    throw new RangeError(`addresses is "${list}"; in a browser, expected ws:// or wss:// URLs`);
  }
  return Client.connect(addresses, checkOptions(settings, SETTING_TYPES), openWebSocket, false);
}
