package webtransport

import (
	"bytes"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/fuzzscript"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/quic"
)

// unauthenticatedStreamCount is the limit of package quic for both directions together.
const unauthenticatedStreamCount = 32

// validPieces let a fuzzer reach the states behind valid input.
var validPieces = [][]byte{
	clientSettings, {streamControl, frameSettings, 0}, {streamQPACKDecoder}, {frameGoAway, 1, 0}, {0x21, 1, 0},
	encodeRequest(connectFields...), encodeRequest(":method", "GET", ":scheme", "https", ":authority", "relay", ":path", "/"),
	appendVarintPair(nil, streamBidirectional, 0), appendVarintPair(nil, streamUnidirectional, 0), appendVarintPair(nil, streamBidirectional, 4),
	appendFrame(nil, frameData, encodeCloseCapsule(&transport.Error{Code: 7, Reason: "reason"})), {frameData, 3, 0x17, 1, 0}, {frameData, 8},
}

type scriptedSession struct {
	*fixture
	script                       fuzzscript.Script
	clientStreams, serverStreams []*quic.Stream
	takenCount                   int
}

// FuzzSession interleaves a client's bytes, ends and resets on any streams with the application's calls and with loss.
func FuzzSession(f *testing.F) {
	fuzzscript.AddRandomSeeds(f, 100, 200)
	f.Fuzz(func(t *testing.T, script []byte) {
		s := &scriptedSession{fixture: newFixture(t), script: script[:min(len(script), 2048)]}
		if s.script.TakeBool(2) {
			s.clientStreams = append(s.clientStreams, s.startSession(fuzzscript.TakeElement(&s.script, "origin", "other"), "https://page"))
		}
		for len(s.script) > 0 {
			fuzzscript.TakeElement(&s.script, s.callClient, s.callClient, s.callServer, s.runPath)()
		}
		s.session.Close(&transport.Error{IsSession: true})
		s.advanceTime(0)
		for _, stream := range s.serverStreams {
			require.Error(t, getReadError(stream), "a reader would wait for ever")
		}
		s.advanceTime(closeLinger)
		require.Error(t, s.server.GetError())
	})
}

func (s *scriptedSession) runPath() {
	if s.script.TakeBool(8) {
		s.transferDatagrams(fuzzscript.TakeElement(&s.script, s.client, s.server), nil)
	}
	s.advanceTime(time.Duration(s.script.TakeNumber(10)) * time.Millisecond)
	session := s.session
	backlogCount, _ := s.server.GetBacklog()
	if heldCount := len(session.deferredRequests) + len(session.incoming[0]) + len(session.incoming[1]); heldCount > backlogCount || backlogCount > unauthenticatedStreamCount {
		s.t.Fatalf("the session holds %d streams, and the connection counts %d", heldCount, backlogCount)
	}
}

func (s *scriptedSession) callClient() {
	script := &s.script
	if len(s.clientStreams) == 0 || script.TakeBool(2) {
		stream, err := s.client.OpenStream(quic.Direction(script.TakeIndex(2)))
		if err != nil {
			return
		}
		s.clientStreams = slices.Insert(s.clientStreams, 0, stream)
	}
	switch stream, call := s.clientStreams[max(script.TakeIndex(64)-32, 0)%len(s.clientStreams)], script.TakeIndex(8); call {
	case 0:
		stream.Finish()
	case 1:
		fuzzscript.TakeElement(script, stream.CancelRead, stream.CancelWrite)(fuzzscript.TakeElement[transport.ErrorCode](script, 0, codeNoError, codeSessionGone))
	case 2, 3:
		_ = stream.Queue(script.TakeBytes(script.TakeIndex(32)))
	default:
		piece := fuzzscript.TakeElement(script, validPieces...)
		if call == 4 {
			splitIndex := script.TakeIndex(len(piece))
			_, piece = stream.Queue(piece[:splitIndex]), piece[splitIndex:]
			s.runPath()
		}
		_ = stream.Queue(piece)
	}
}

func (s *scriptedSession) callServer() {
	script, session := &s.script, s.session
	switch call := script.TakeIndex(8); {
	case call < 2:
		if request := session.TakeRequest(); request != nil {
			s.takenCount++
			require.LessOrEqual(s.t, s.takenCount, maxRequestCount)
		}
	case call == 2:
		_ = session.Accept(fuzzscript.TakeElement(script, "moq", ""))
	case call == 3:
		session.Refuse(http.StatusUnauthorized, "no token")
	case call == 4:
		if stream := session.AcceptStream(quic.Direction(script.TakeIndex(2))); stream != nil {
			require.Nil(s.t, stream.Observer)
			s.serverStreams = append(s.serverStreams, stream)
		}
	case call == 5:
		if stream, err := session.OpenStream(quic.Bidirectional); err == nil {
			s.serverStreams = append(s.serverStreams, stream)
		}
	case call == 6 && len(s.serverStreams) > 0:
		stream := fuzzscript.TakeElement(script, s.serverStreams...)
		fuzzscript.TakeElement(script, stream.CancelRead, stream.CancelWrite)(transport.CodeCancelled)
	case script.TakeBool(4):
		session.Close(&transport.Error{IsSession: true})
	}
}

// FuzzCapsules checks that the result does not depend on the division into DATA frames, and that the buffer stays small.
func FuzzCapsules(f *testing.F) {
	f.Add(append([]byte{0x17, 2, 0, 0}, encodeCloseCapsule(&transport.Error{Code: 7, Reason: "reason"})...), uint16(0))
	f.Add(appendFrame(appendFrame(nil, 0x17, make([]byte, 1500)), closeCapsuleType, make([]byte, 1500)), uint16(700))
	f.Fuzz(func(t *testing.T, data []byte, extraChunkBytes uint16) {
		var whole, divided capsuleParser
		expected, isExpected := whole.findCloseCapsule(data)
		for chunk := range slices.Chunk(data, 1+int(extraChunkBytes)) {
			if actual, isFound := divided.findCloseCapsule(chunk); isFound {
				require.True(t, isExpected && slices.Equal(expected, actual))
				return
			}
		}
		require.False(t, isExpected)
		require.Equal(t, whole.isWithinCapsule(), divided.isWithinCapsule())
		require.Less(t, max(cap(whole.partial), cap(divided.partial)), 4*maxCloseReasonBytes)
	})
}

// FuzzRequestHeader checks that a request has what its handler uses, and is within its limit.
func FuzzRequestHeader(f *testing.F) {
	f.Add(encodeFields(slices.Concat(connectFields, []string{"origin", "https://page", "te", "trailers"})...))
	f.Add(encodeFields(":method", "CONNECT", ":authority", "relay"))
	f.Fuzz(func(t *testing.T, block []byte) {
		if request, err := parseRequest(block, testHeaderBytes); err == nil {
			require.True(t, request.URL != nil && request.Method != "" && request.Host != "")
			var header bytes.Buffer
			require.NoError(t, request.Header.Write(&header))
			require.Less(t, header.Len()+len(request.RequestURI), testHeaderBytes)
		}
	})
}
