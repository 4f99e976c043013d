"""Publishes or subscribes to the track "video" of the broadcast "show" with aioquic, in moq-lite-04.

Usage: relay.py publisher|subscriber moql://HOST:PORT|https://HOST:PORT
The subscriber exits with 0 once it has each group once and unchanged. The publisher runs until it is stopped.
"""

import asyncio
import collections
import ssl
import sys

from aioquic.asyncio import QuicConnectionProtocol, connect
from aioquic.buffer import Buffer, encode_uint_var
from aioquic.h3.connection import H3Connection
from aioquic.h3.events import HeadersReceived
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.events import ConnectionTerminated, StreamDataReceived

PROTOCOL = "moq-lite-04"
GROUP_COUNT = 200
GROUP_INTERVAL_SECONDS = 0.02
GROUPS_PER_KEY = 50
TIMEOUT_SECONDS = 90
KEEP_ALIVE_SECONDS = 1
STREAM_GROUP, STREAM_ANNOUNCE, STREAM_SUBSCRIBE = b"\x00", b"\x01", b"\x02"
# The stream types of WebTransport, each followed by the session ID 0.
SESSION_HEADERS = (b"\x40\x41\x00", b"\x40\x54\x00")
# Priority, order, maximum latency in milliseconds, start group and end group.
OPTIONS = b"\x00\x00" + encode_uint_var(1000 * TIMEOUT_SECONDS) + b"\x00\x00"


def prefix_length(data):
    return encode_uint_var(len(data)) + data


def build_payload(sequence):
    return bytes([sequence, 1, 2]) * 4000


class Client(QuicConnectionProtocol):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.http = None
        self.status, self.result = self._loop.create_future(), self._loop.create_future()
        self.inputs = collections.defaultdict(bytes)
        self.answered_ids, self.sequences = set(), set()
        self.is_publisher = sys.argv[1] == "publisher"
        self.writer_task = None

    def quic_event_received(self, event):
        if isinstance(event, ConnectionTerminated) and not self.result.done():
            self.result.set_exception(ConnectionError(event))
        elif isinstance(event, StreamDataReceived):
            if self.http and not self.status.done():
                for response in self.http.handle_event(event):
                    if isinstance(response, HeadersReceived):
                        self.status.set_result(dict(response.headers)[b":status"])
            self.inputs[event.stream_id] += event.data
            data = self.inputs[event.stream_id]
            if event.stream_id % 2 == 1 and event.stream_id not in self.answered_ids and (not self.http or data[:3] in SESSION_HEADERS):
                self.handle_stream(event.stream_id, data[3:] if self.http else data, event.end_stream)

    def handle_stream(self, stream_id, data, is_complete):
        if stream_id % 4 == 3:
            if is_complete and data[:1] == STREAM_GROUP:
                self.answered_ids.add(stream_id)
                self.check_group(Buffer(data=data[1:]))
        elif data[:1] == STREAM_ANNOUNCE and self.is_publisher:
            self.answered_ids.add(stream_id)
            self._quic.send_stream_data(stream_id, prefix_length(b"\x01" + prefix_length(b"show") + b"\x01\x07"))
        elif data[:1] == STREAM_SUBSCRIBE and b"video" in data:
            self.answered_ids.add(stream_id)
            request = Buffer(data=data[1:])
            _, subscribe_id = request.pull_uint_var(), request.pull_uint_var()
            self._quic.send_stream_data(stream_id, b"\x00" + prefix_length(OPTIONS))
            self.writer_task = self._loop.create_task(self.write_groups(subscribe_id))

    def check_group(self, group):
        _, _, sequence = group.pull_uint_var(), group.pull_uint_var(), group.pull_uint_var()
        if sequence in self.sequences or group.pull_bytes(group.pull_uint_var()) != build_payload(sequence) or not group.eof():
            self.result.set_exception(ValueError(f"group {sequence} is repeated or has other data"))
        self.sequences.add(sequence)
        if len(self.sequences) == GROUP_COUNT:
            self.result.set_result(None)

    def open_stream(self, data, is_unidirectional):
        header = SESSION_HEADERS[is_unidirectional] if self.http else b""
        self._quic.send_stream_data(self._quic.get_next_available_stream_id(is_unidirectional), header + data, end_stream=is_unidirectional)
        self.transmit()

    async def write_groups(self, subscribe_id):
        for sequence in range(GROUP_COUNT):
            await asyncio.sleep(GROUP_INTERVAL_SECONDS)
            if sequence % GROUPS_PER_KEY == GROUPS_PER_KEY - 1:
                self.request_key_update()
            header = prefix_length(encode_uint_var(subscribe_id) + encode_uint_var(sequence))
            self.open_stream(STREAM_GROUP + header + prefix_length(build_payload(sequence)), True)

    async def start_session(self):
        self.http = H3Connection(self._quic, enable_webtransport=True)
        fields = {b":method": b"CONNECT", b":protocol": b"webtransport", b":scheme": b"https", b":authority": b"relay", b":path": b"/"}
        self.http.send_headers(0, [*fields.items(), (b"wt-available-protocols", f'"{PROTOCOL}"'.encode())])
        self.transmit()
        assert await self.status == b"200"


async def run_client(url):
    scheme, address = url.split("://")
    host, port = address.split(":")
    configuration = QuicConfiguration(alpn_protocols=["h3" if scheme == "https" else PROTOCOL], verify_mode=ssl.CERT_NONE, max_datagram_frame_size=1200)
    async with connect(host, int(port), configuration=configuration, create_protocol=Client) as client:
        if scheme == "https":
            await client.start_session()
        if not client.is_publisher:
            client.open_stream(STREAM_SUBSCRIBE + prefix_length(b"\x00" + prefix_length(b"show") + prefix_length(b"video") + OPTIONS), False)
        # If the only packet from a new source port is lost, the relay cannot reach the client until that sends another.
        while not (await asyncio.wait([client.result], timeout=KEEP_ALIVE_SECONDS))[0]:
            client._quic.send_ping(0)
            client.transmit()
        await client.result


asyncio.run(asyncio.wait_for(run_client(sys.argv[2]), TIMEOUT_SECONDS))
