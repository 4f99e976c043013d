// Runs a client in headless Chromium, with the interface of node.ts. The second argument is the
// browser's path, and further ones are its flags. "reload" reloads the page, "close-tab" closes it,
// and the end of the input closes the tab and the browser.
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";
import type { ClientEvent, Command, Options } from "./client.ts";

function printEvent(event: ClientEvent): void {
	process.stdout.write(`${JSON.stringify({ ...event, time: new Date() })}\n`);
}

const [optionsJSON = "", executablePath = "", ...flags] = process.argv.slice(2);
// A page from a loopback address is a secure context, which WebTransport requires.
const server = createServer((_request, response) => response.end("<!doctype html>")).listen(0, "127.0.0.1");
await once(server, "listening");
const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", ...flags] });
try {
	const page = await browser.newPage();
	page.on("console", (message) => console.error(message.text()));
	await page.exposeFunction("printEvent", printEvent);
	await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
	await page.addScriptTag({ path: fileURLToPath(new URL("page.js", import.meta.url)) });
	printEvent({ type: "ready" });
	for await (const line of createInterface({ input: process.stdin })) {
		if (line.startsWith("http")) {
			await page.evaluate((options: Options) => startPageClient(options), { ...JSON.parse(optionsJSON), url: line });
		} else if (line === "reload") {
			await page.reload();
		} else if (line === "close-tab") {
			await page.close();
			printEvent({ type: "tab-closed" });
		} else {
			await page.evaluate((command) => executeCommand(command), line as Command);
		}
	}
	await page.close();
} catch (error) {
	printEvent({ type: "error", detail: String(error) });
}
await browser.close();
process.exit();
