// Runs a client in Node. The argument is its Options as JSON. Each input line is a command, each
// output line an event, and the end of the input ends the process.
import "core-js/stable/promise/with-resolvers.js";
import "core-js/stable/set/difference.js";
import { createInterface } from "node:readline";
import { WebSocket } from "ws";
import { type ClientEvent, type Command, startClient } from "./client.ts";

function printEvent(event: ClientEvent): void {
	process.stdout.write(`${JSON.stringify({ ...event, time: new Date() })}\n`);
}

Object.assign(globalThis, { WebSocket });
console.debug = console.log = console.error; // Standard output carries only events.

try {
	const executeCommand = await startClient(JSON.parse(process.argv[2] ?? ""), printEvent);
	for await (const line of createInterface({ input: process.stdin })) executeCommand(line as Command);
} catch (error) {
	printEvent({ type: "error", detail: String(error) });
}
process.exit();
