// A publisher or subscriber on the unmodified @moq/net. It runs in Node and in a browser.
import * as Moq from "@moq/net";

export interface Options {
	/** A viewer is a subscriber that moves to the next of fallbacks when its session closes. */
	role: "publisher" | "subscriber" | "viewer";
	url: string;
	transport: "websocket" | "webtransport";
	/** The publisher's broadcast path. */
	path: string;
	/** Further broadcasts of the publisher, which have no tracks and end with the first. */
	idlePaths?: string[];
	/** SHA-256 in hex of the relay's certificate, for WebTransport to an https:// URL. */
	certificateHash?: string;
	/** The only version to offer, such as "moq-lite-04". By default the client offers all of its own. */
	version?: string;
	fallbacks?: Pick<Options, "url" | "certificateHash">[];
}

type ProcessEventType = "ready" | "unpublished" | "tab-closed";

export interface ClientEvent {
	type: ProcessEventType | "connected" | "closed" | "start" | "end" | "request" | "group" | "frame" | "error";
	path?: string;
	sequence?: number;
	detail?: string;
}

export type EventSink = (event: ClientEvent) => void;

/**
 * "unpublish" ends the broadcast, "close" the connection, and "block" stalls the event loop.
 * "complete" writes the last groups of the track "finite" and closes it.
 * "complete-and-block" then stalls the event loop between the FIN and the opening of the groups' streams.
 */
export type Command = "unpublish" | "close" | "block" | "complete" | "complete-and-block";

const TRACK_NAME = "video";
const GROUP_INTERVAL_MS = 40;
const BLOCK_DURATION_MS = 6000;
// The first frame spans several QMux messages, and 50 groups exceed the client's connection window.
const FRAME_LENGTHS = [20_000, 1000, 0, 1000];
const LAST_GROUP_COUNT = 4;
// The client sends FIN within this many microtasks after the close of a track.
const FIN_MICROTASK_COUNT = 2000;
const BLOCK_AFTER_FIN_MS = 2000;
// The track "burst" is written at its request. Its frames are empty, so that a relay is never within one.
const BURST_GROUP_COUNT = 60;
const BURST_GROUP_FRAME_COUNT = 1000;

function buildFrame(sequence: number, frameIndex: number): string {
	return "".padEnd(FRAME_LENGTHS[frameIndex] ?? 0, `${sequence}.${frameIndex} `);
}

function blockEventLoop(durationMs: number): void {
	for (const end = performance.now() + durationMs; performance.now() < end; );
}

async function blockAfterFin(): Promise<void> {
	for (let index = 0; index < FIN_MICROTASK_COUNT; index++) await Promise.resolve();
	blockEventLoop(BLOCK_AFTER_FIN_MS);
}

async function serveFiniteTrack(track: Moq.Track.Producer, completion: Promise<void>): Promise<void> {
	track.writeString("first");
	await completion;
	for (let index = 0; index < LAST_GROUP_COUNT; index++) track.writeString("last");
	track.close();
}

function serveBurst(track: Moq.Track.Producer): void {
	for (let groupIndex = 0; groupIndex < BURST_GROUP_COUNT; groupIndex++) {
		const group = track.appendGroup();
		for (let index = 0; index < BURST_GROUP_FRAME_COUNT; index++) group.writeString("");
		group.close();
	}
}

async function serveTracks(
	broadcast: Moq.Broadcast.Producer,
	completion: Promise<void>,
	emit: EventSink,
): Promise<void> {
	const tracks = new Set<Moq.Track.Producer>();
	let sequence = 0;
	const timer = setInterval(() => {
		for (const track of tracks) {
			if (track.closed.peek() !== undefined) {
				tracks.delete(track);
				continue;
			}
			const group = new Moq.Group.Producer(sequence);
			track.writeGroup(group);
			for (const frameIndex of FRAME_LENGTHS.keys()) group.writeString(buildFrame(sequence, frameIndex));
			group.close();
		}
		sequence++;
	}, GROUP_INTERVAL_MS);
	for (let request = await broadcast.requested(); request; request = await broadcast.requested()) {
		emit({ type: "request", path: request.name });
		if (request.name === "finite") void serveFiniteTrack(request.accept(), completion);
		else if (request.name === "burst") serveBurst(request.accept());
		else tracks.add(request.accept());
	}
	clearInterval(timer);
}

/** Reports a complete group, or an error if its content differs. An abandoned group is neither. */
async function verifyGroup(group: Moq.Group.Consumer, path: string, emit: EventSink): Promise<void> {
	const frames: string[] = [];
	try {
		for (let frame = await group.readString(); frame !== undefined; frame = await group.readString())
			frames.push(frame);
	} catch {
		return;
	}
	const { sequence } = group;
	if (frames.some((frame, frameIndex) => frame !== buildFrame(sequence, frameIndex))) {
		emit({ type: "error", path, sequence, detail: "a frame has the wrong content" });
	} else if (frames.length === FRAME_LENGTHS.length) {
		emit({ type: "group", path, sequence });
	}
}

async function readTrack(
	broadcast: Moq.Broadcast.Consumer,
	readGroup: (group: Moq.Group.Consumer) => Promise<void>,
): Promise<void> {
	const track = broadcast.subscribe(TRACK_NAME, { latencyMax: 2000 });
	for (let group = await track.recvGroup(); group; group = await track.recvGroup()) void readGroup(group);
}

export async function followAnnouncements(
	connection: Moq.Connection.Established,
	emit: EventSink,
	readGroup: typeof verifyGroup = verifyGroup,
): Promise<void> {
	const announcements = connection.announced();
	for (let event = await announcements.next(); event; event = await announcements.next()) {
		const { path, active } = event;
		emit({ type: active ? "start" : "end", path });
		// A relay resets the subscription when the broadcast ends.
		if (active) readTrack(connection.consume(path), (group) => readGroup(group, path, emit)).catch(console.warn);
	}
}

/** Removes the other versions from each offer of WebSocket, for which @moq/net has no option. */
function restrictWebSocket(version: string): void {
	Reflect.deleteProperty(globalThis, "WebSocketStream");
	globalThis.WebSocket = class extends WebSocket {
		constructor(url: string | URL, protocols: string | string[] = []) {
			super(
				url,
				[protocols].flat().filter((protocol) => protocol.endsWith(version)),
			);
		}
	};
}

export async function connectRelay(options: Options, emit: EventSink): Promise<Moq.Connection.Established> {
	if (options.version) restrictWebSocket(options.version);
	const connection = await Moq.Connection.connect(new URL(options.url), {
		// With the fallback on, a WebTransport failure would go unnoticed.
		websocket: { enabled: options.transport === "websocket" },
		webtransport: {
			...(options.certificateHash && { serverCertificateHashes: [{ value: options.certificateHash }] }),
			...(options.version && { protocols: [options.version] }),
		},
	});
	emit({ type: "connected", detail: `${connection.transport} ${connection.version}` });
	return connection;
}

/** Connects, starts the role, and returns the function that executes commands. */
export async function startClient(options: Options, emit: EventSink): Promise<(command: Command) => void> {
	const reportError = (error: unknown): void => emit({ type: "error", detail: String(error) });
	const connection = await connectRelay(options, emit);
	const reportClose = (): void => emit({ type: "closed" });
	connection.closed.then(reportClose, reportClose);

	const broadcast = new Moq.Broadcast.Producer();
	const idleBroadcast = new Moq.Broadcast.Producer();
	const completion = Promise.withResolvers<void>();
	if (options.role === "publisher") {
		connection.publish(Moq.Path.from(options.path), broadcast);
		serveTracks(broadcast, completion.promise, emit).catch(reportError);
		for (const path of options.idlePaths ?? []) connection.publish(Moq.Path.from(path), idleBroadcast);
	} else {
		followAnnouncements(connection, emit).catch(reportError);
	}
	return (command: Command): void => {
		if (command === "unpublish") {
			for (const ended of [broadcast, idleBroadcast]) ended.close();
			emit({ type: "unpublished" });
		}
		if (command === "complete" || command === "complete-and-block") completion.resolve();
		if (command === "complete-and-block") void blockAfterFin();
		if (command === "close") connection.close();
		if (command === "block") blockEventLoop(BLOCK_DURATION_MS);
	};
}
