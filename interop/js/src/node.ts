// Runs a client in Node. The argument is its Options as JSON. The first input line is the URL and each further one a command, each
// output line is an event, and the end of the input ends the process.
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
	let executeCommand: ((command: Command) => void) | undefined;
	printEvent({ type: "ready" });
	for await (const line of createInterface({ input: process.stdin })) {
		if (executeCommand) executeCommand(line as Command);
		else executeCommand = await startClient({ ...JSON.parse(process.argv[2] ?? ""), url: line }, printEvent);
	}
} catch (error) {
	printEvent({ type: "error", detail: String(error) });
}
process.exit();
