// A viewer that stays on air as a page behind a load balancer would: it reconnects when its session closes.
import type * as Moq from "@moq/net";
import { connectRelay, type EventSink, followAnnouncements, type Options } from "./client.ts";

const RETRY_DELAY_MS = 100;

async function reportFrames(group: Moq.Group.Consumer, path: string, emit: EventSink): Promise<void> {
	try {
		while ((await group.readFrame()) !== undefined) emit({ type: "frame", path });
	} catch {
		// The group was abandoned, or the session has closed.
	}
}

/** Reports every frame of every broadcast, and never returns. */
export async function runViewer(options: Options, emit: EventSink): Promise<never> {
	const relays = [options, ...(options.fallbacks ?? [])];
	for (let index = 0; ; index = (index + 1) % relays.length) {
		try {
			const connection = await connectRelay({ ...options, ...relays[index] }, emit);
			followAnnouncements(connection, emit, reportFrames).catch(console.warn);
			await connection.closed.catch(console.warn);
			emit({ type: "closed" });
		} catch (error) {
			console.warn(error);
			await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
		}
	}
}
