package qmux

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport/bubble"
	"github.com/relaymesh/relaymesh/internal/transport"
)

// A client that exits right after its close frame makes the next write fail before that frame has been read.
func TestFailedWriteDoesNotHideACloseFrame(t *testing.T) {
	for hasCloseFrame, expected := range map[bool]string{true: "session closed by the remote side with code 0", false: "qmux: " + syscall.EPIPE.Error()} {
		bubble.RunTest(t, func(t *testing.T) {
			session, client := startSession(t, parameters{maxStreamsUni: 1})
			synctest.Wait()
			session.config.output = &bufferedConn{err: syscall.EPIPE}
			stream, err := session.OpenSendStream(t.Context())
			require.NoError(t, err)
			stream.CancelWrite(transport.CodeCancelled)
			client.readFrame()
			if synctest.Wait(); hasCloseFrame {
				client.sendFrames(frame{frameType: typeApplicationClose})
			}
			<-session.Context().Done()
			require.EqualError(t, context.Cause(session.Context()), expected)
		})
	}
}
