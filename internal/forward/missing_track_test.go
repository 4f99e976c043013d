package forward

import (
	"context"
	"io"
	"testing"

	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/transporttest"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestMissingTrackIsRefusedWithTheCodeOfItsRelay(t *testing.T) {
	for maxLatency, expectedCode := range map[uint64]transport.ErrorCode{
		5000:                              transport.CodeExternalNotFound,
		earlierReleaseLatencyMilliseconds: transport.CodeNotFound,
		v1.MarkerReportRequest:            transport.CodeNotFound,
		v1.MarkerExternalRequest:          transport.CodeNotFound,
	} {
		runInVirtualTime(t, func(t *testing.T) {
			publisher := newPublisher(t, func(context.Context, *TrackWriter) error { return ErrTrackNotFound })
			_, remote := publisher.connectScriptedClient(SessionConfig{IsRelay: true}, transporttest.Options{})
			_, err := io.ReadAll(sendSubscribe(t, remote, 0, v1.Options{MaxLatencyMilliseconds: maxLatency}))
			requireResetCode(t, expectedCode, err)
		})
	}
}
