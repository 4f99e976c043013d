package moqclient

import (
	"context"
	"io"

	"github.com/relaymesh/relaymesh/internal/transport"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// WatchEncoded is Watch for a caller that decodes the ANNOUNCE messages itself. It
// returns the error of readStream, whose reads fail once ctx is done.
func (s *Session) WatchEncoded(ctx context.Context, prefix string, readStream func(stream io.Reader) error) error {
	return s.requestAnnouncements(ctx, v1.StreamAnnounce, prefix, func(stream transport.Stream) error { return readStream(stream) })
}
