package webtransport

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
)

func TestRequestAndStreamsMayOvertakeTheSettings(t *testing.T) {
	f := newFixture(t)
	connect := f.sendOnNewStream(quic.Bidirectional, encodeRequest(connectFields...))
	f.sendOnNewStream(quic.Unidirectional, append(appendVarintPair(nil, streamUnidirectional, 0), "early"...))
	foreign := f.sendOnNewStream(quic.Bidirectional, appendVarintPair(nil, streamBidirectional, 8))
	require.Nil(t, f.session.TakeRequest())
	require.Nil(t, f.session.AcceptStream(quic.Unidirectional))

	f.sendOnNewStream(quic.Unidirectional, clientSettings)
	request := f.session.TakeRequest()
	assert.Equal(t, []string{"CONNECT", "/live", "jwt=a", testAddress.String()}, []string{request.Method, request.URL.Path, request.URL.RawQuery, request.RemoteAddr})
	require.NoError(t, f.session.Accept("moq"))
	f.advanceTime(0)
	fields, _ := readResponse(t, connect)
	assert.Equal(t, map[string]string{":status": "200", "wt-protocol": `"moq"`}, fields)
	data, _ := f.session.AcceptStream(quic.Unidirectional).Peek()
	assert.Equal(t, "early", string(data))
	assert.Equal(t, &transport.Error{Code: codeBufferedStreamRejected, IsRemote: true}, getReadError(foreign))

	fields, body := readResponse(t, f.sendOnNewStream(quic.Bidirectional, encodeRequest(connectFields...)))
	assert.Equal(t, "400", fields[":status"])
	assert.Contains(t, body, "one WebTransport session per connection")
}

func TestRefusedClientMayTryAgainUpToTheRequestLimit(t *testing.T) {
	f := newFixture(t)
	f.sendOnNewStream(quic.Unidirectional, []byte{streamControl, frameSettings, 0})
	for range maxRequestCount {
		stream := f.sendOnNewStream(quic.Bidirectional, encodeRequest(connectFields...))
		require.NotNil(t, f.session.TakeRequest())
		require.ErrorContains(t, f.session.Accept("moq"), "SETTINGS_H3_DATAGRAM")
		f.session.Refuse(http.StatusUnauthorized, "no token")
		f.advanceTime(0)
		fields, body := readResponse(t, stream)
		require.Equal(t, []any{"401", "\x00\x09no token\n", io.EOF}, []any{fields[":status"], body, getReadError(stream)})
	}
	rejected := f.sendOnNewStream(quic.Bidirectional, encodeRequest(connectFields...))
	assert.Equal(t, &transport.Error{Code: codeRequestRejected, IsRemote: true}, getReadError(rejected))
	control, _ := f.client.AcceptStream(quic.Unidirectional).Peek()
	assert.Equal(t, []byte{frameGoAway, 2, 0x40, 4 * maxRequestCount}, control[len(control)-4:])
}

func TestInvalidRequestsEndOnlyTheirStreams(t *testing.T) {
	f := newFixture(t)
	f.sendOnNewStream(quic.Unidirectional, clientSettings)
	for _, fields := range [][]string{
		connectFields[2:], connectFields[:8], slices.Concat(connectFields, connectFields[:2]), slices.Concat([]string{"origin", "a"}, connectFields),
		slices.Concat(connectFields, []string{"Origin", "a"}), slices.Concat(connectFields, []string{"origin", "a\r\nb"}),
	} {
		assert.Equal(t, &transport.Error{Code: codeMessage, IsRemote: true}, getReadError(f.sendOnNewStream(quic.Bidirectional, encodeRequest(fields...))), fields)
	}
	expanding := encodeRequest(slices.Repeat([]string{"accept", "*/*"}, 100)...) // One byte for each field.
	for _, request := range [][]byte{expanding, appendVarintPair(nil, frameHeaders, 1<<40)} {
		fields, _ := readResponse(t, f.sendOnNewStream(quic.Bidirectional, request))
		assert.Equal(t, "431", fields[":status"])
	}
	assert.Nil(t, f.session.TakeRequest())
	assert.NoError(t, f.session.GetError())
}

func TestViolationsCloseTheConnectionWithTheirCode(t *testing.T) {
	for name, test := range map[string]struct {
		direction    quic.Direction
		data         []byte
		expectedCode transport.ErrorCode
	}{
		"control stream ends":  {quic.Unidirectional, clientSettings, codeClosedCriticalStream},
		"no SETTINGS":          {quic.Unidirectional, []byte{streamControl, frameGoAway, 1, 0}, codeMissingSettings},
		"second SETTINGS":      {quic.Unidirectional, slices.Concat(clientSettings, clientSettings[1:]), codeFrameUnexpected},
		"oversized SETTINGS":   {quic.Unidirectional, appendVarintPair([]byte{streamControl}, frameSettings, 1<<40), codeExcessiveLoad},
		"setting of HTTP/2":    {quic.Unidirectional, []byte{streamControl, frameSettings, 2, 2, 0}, codeSettings},
		"push stream":          {quic.Unidirectional, []byte{streamPush}, codeStreamCreation},
		"impossible session":   {quic.Unidirectional, appendVarintPair(nil, streamUnidirectional, 1), codeID},
		"DATA before HEADERS":  {quic.Bidirectional, []byte{frameData, 0}, codeFrameUnexpected},
		"truncated frame":      {quic.Bidirectional, []byte{frameHeaders, 5, 0}, codeFrame},
		"dynamic table in use": {quic.Bidirectional, []byte{frameHeaders, 2, 1, 0}, codeDecompressionFailed},
	} {
		f := newFixture(t)
		f.sendOnNewStream(test.direction, test.data).Finish()
		f.advanceTime(0)
		var actual *transport.Error
		require.ErrorAs(t, f.client.GetError(), &actual, name)
		assert.Equal(t, test.expectedCode, actual.Code, name)
	}
}

func TestCloseResetsTheStreamsAndSendsItsCodeInACapsule(t *testing.T) {
	f := newFixture(t)
	connect := f.startSession()
	clientStream := f.sendOnNewStream(quic.Bidirectional, appendVarintPair(nil, streamBidirectional, 0))
	serverStream, cause := f.session.AcceptStream(quic.Bidirectional), &transport.Error{Code: 6, Reason: "a" + strings.Repeat("é", 600), IsSession: true}
	f.session.Close(cause)
	f.advanceTime(0)
	assert.Equal(t, []error{cause, cause, cause}, []error{f.session.GetError(), getReadError(serverStream), serverStream.GetWriteError()})
	assert.Equal(t, &transport.Error{Code: codeSessionGone, IsRemote: true}, getReadError(clientStream))
	_, body := readResponse(t, connect)
	assert.Equal(t, "\x00\x44\x07\x68\x43\x44\x03\x00\x00\x00\x06"+cause.Reason[:1023], body)
	require.NoError(t, f.client.GetError())
	f.advanceTime(closeLinger)
	assert.Equal(t, &transport.Error{Code: codeNoError, IsSession: true, IsRemote: true}, f.client.GetError())
}

func TestBrowserGetsNoCapsuleAndNoReset(t *testing.T) {
	f := newFixture(t)
	connect := f.startSession("origin", "https://page")
	stream := f.sendOnNewStream(quic.Bidirectional, appendVarintPair(nil, streamBidirectional, 0))
	f.session.Close(&transport.Error{Code: transport.CodeClosed, Reason: "drain", IsSession: true})
	f.advanceTime(0)
	_, body := readResponse(t, connect)
	assert.Empty(t, body)
	assert.Equal(t, &transport.Error{Code: codeNoError, Reason: "drain", IsSession: true, IsRemote: true}, getReadError(stream))
}

func TestStreamsReportTheCauseOfAClientsCloseThatTheirResetsOvertake(t *testing.T) {
	withCode := &transport.Error{Code: 7, Reason: "reason", IsSession: true, IsRemote: true}
	for name, test := range map[string]struct {
		endSession func(f *fixture, connect *quic.Stream)
		expected   error
	}{
		"capsule": {func(_ *fixture, connect *quic.Stream) {
			for piece := range slices.Chunk(append([]byte{0x17, 1, 0}, encodeCloseCapsule(withCode)...), 2) {
				require.NoError(t, connect.Queue(appendFrame(nil, frameData, piece)))
			}
		}, withCode},
		"FIN":         {func(_ *fixture, connect *quic.Stream) { connect.Finish() }, errClosedWithoutCapsule},
		"nothing":     {func(f *fixture, _ *quic.Stream) { f.advanceTime(closeLinger) }, errClosedWithoutCapsule},
		"H3_NO_ERROR": {func(f *fixture, _ *quic.Stream) { f.client.Close(&transport.Error{Code: codeNoError}) }, errClosedWithoutCapsule},
		"other code":  {func(f *fixture, _ *quic.Stream) { f.client.Close(&transport.Error{Code: codeID}) }, &ConnectionError{Code: codeID, IsRemote: true}},
	} {
		f := newFixture(t)
		connect := f.startSession()
		f.sendOnNewStream(quic.Bidirectional, appendVarintPair(nil, streamBidirectional, 0)).CancelWrite(codeSessionGone)
		stream := f.session.AcceptStream(quic.Bidirectional)
		f.advanceTime(0)
		require.NoError(t, getReadError(stream), name)
		test.endSession(f, connect)
		f.advanceTime(0)
		assert.Equal(t, []error{test.expected, test.expected}, []error{f.session.GetError(), getReadError(stream)}, name)
	}
}

func TestManyIgnoredFramesAtOnceEndTheConnection(t *testing.T) {
	for name, frames := range map[string][]byte{
		"frames":   bytes.Repeat([]byte{0x21, 0}, 10_000),
		"capsules": appendFrame(nil, frameData, bytes.Repeat([]byte{0x17, 0}, 100_000)),
	} {
		f := newFixture(t)
		connectStream := f.startSession()
		f.server.RaiseLimits(quic.Limits{ConnectionWindowBytes: 8 << 20})
		for range 100 { // The same number of frames is harmless over time.
			require.NoError(t, connectStream.Queue(bytes.Repeat([]byte{0x21, 0}, 100)))
			f.advanceTime(time.Millisecond)
		}
		require.NoError(t, f.session.GetError(), name)

		session := f.session
		f.session = nil // The input accumulates, as behind a gap.
		require.NoError(t, connectStream.Queue(frames))
		for range 100 {
			f.advanceTime(10 * time.Millisecond)
		}
		session.Advance(f.now)
		require.ErrorContains(t, session.GetError(), "HTTP/3 frames have arrived at once", name)
	}
}

func TestFurtherRequestsStayUnreadUntilTheFirstIsAnswered(t *testing.T) {
	f := newFixture(t)
	request := encodeRequest(connectFields...)
	for range 4 {
		f.sendOnNewStream(quic.Bidirectional, request).Finish()
	}
	f.sendOnNewStream(quic.Unidirectional, clientSettings)
	for remainingCount := 3; remainingCount >= 0; remainingCount-- {
		_, unreadBytes := f.server.GetBacklog()
		require.EqualValues(t, remainingCount*len(request), unreadBytes)
		require.NotNil(t, f.session.TakeRequest())
		f.session.Refuse(http.StatusUnauthorized, "no token")
		f.advanceTime(time.Millisecond)
	}
}

func TestStreamThatArrivesWithAClientsCloseCanBeRead(t *testing.T) {
	f := newFixture(t)
	f.startSession()
	stream, err := f.client.OpenStream(quic.Unidirectional)
	require.NoError(t, err)
	require.NoError(t, stream.Queue(append(appendVarintPair(nil, streamUnidirectional, 0), "group"...)))
	stream.Finish()
	require.NotZero(t, f.transferDatagrams(f.client, f.server))
	f.client.Close(&transport.Error{Code: codeNoError})
	f.advanceTime(0)
	require.Equal(t, errClosedWithoutCapsule, f.session.GetError())
	var violation error
	if accepted := f.session.AcceptStream(quic.Unidirectional); accepted == nil {
		violation = errors.New("the session discards a complete stream that has preceded the client's close")
	} else {
		data, _ := accepted.Peek()
		require.Equal(t, "group", string(data))
	}
	testsupport.ExpectFailure(t, violation)
}
