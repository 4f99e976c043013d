// The script of the page that chromium.ts opens.
import { type Command, type EventSink, type Options, startClient } from "./client.ts";
import { runViewer } from "./viewer.ts";

declare global {
	var printEvent: EventSink;
	var startPageClient: (options: Options) => Promise<void>;
	var executeCommand: (command: Command) => void;
}

globalThis.startPageClient = async (options: Options): Promise<void> => {
	// As in Safari, the client then uses WebSocket.
	if (options.transport === "websocket") Reflect.deleteProperty(globalThis, "WebTransport");
	if (options.role === "viewer") void runViewer(options, printEvent);
	else globalThis.executeCommand = await startClient(options, printEvent);
};
