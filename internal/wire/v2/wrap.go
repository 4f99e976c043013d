package v2

import (
	"bytes"
	"encoding/base64"
	"fmt"

	"github.com/relaymesh/relaymesh/internal/wire/field"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// A message without names can cross a v1 link as an Active and an Ended of a reserved path. The hop list of the Active
// is the message's list of relay IDs, and the path has the rest.

const wrapperPrefix = v1.ReservedPrefix + "/"

// MaxWrappedBytes and one further entry or message fit into a path of v1.MaxNameBytes.
const MaxWrappedBytes = 704

// AppendWrapped appends two ANNOUNCEs for each of messages, which an Encoder has produced.
func AppendWrapped(buffer, messages []byte) []byte {
	path, hops := make([]byte, 0, v1.MaxNameBytes), make([]uint64, 0, v1.MaxHopCount)
	for len(messages) > 0 {
		messageType, value, byteCount, _ := field.ParseItem(messages)
		r := field.Reader{Rest: value}
		hops, messages = readHops(&r, hops[:0]), messages[byteCount:]
		path = base64.RawURLEncoding.AppendEncode(append(append(path[:0], wrapperPrefix...), 'a'+byte(messageType)), r.Rest)
		buffer = v1.AppendAnnounce(v1.AppendAnnounce(buffer, true, path, hops), false, path, nil)
	}
	return buffer
}

// IsWrapped reports whether announce is a result of AppendWrapped.
func IsWrapped(announce *v1.Announce) bool {
	return len(announce.Suffix) > len(wrapperPrefix) && bytes.HasPrefix(announce.Suffix, []byte(wrapperPrefix))
}

// AppendUnwrapped appends the message in an Active for which IsWrapped holds.
func AppendUnwrapped(buffer []byte, announce *v1.Announce) ([]byte, error) {
	text := announce.Suffix[len(wrapperPrefix):]
	buffer, valueOffset := field.BeginItem(buffer, uint64(text[0]-'a'))
	buffer, err := base64.RawURLEncoding.AppendDecode(appendHops(buffer, announce.Hops), text[1:])
	if err != nil {
		return nil, fmt.Errorf("%w: the path of a wrapped message: %w", field.ErrMalformed, err)
	}
	return field.FinishItem(buffer, valueOffset), nil
}
