package peerquic

import (
	"reflect"

	"github.com/apernet/quic-go"
)

// streamCreditStep is the number of completed incoming streams per MAX_STREAMS frame.
const streamCreditStep = 256

// coalesceStreamCredit makes connection queue only every streamCreditStep-th MAX_STREAMS
// frame, each of which supersedes the earlier ones. It must precede the first accepted stream.
//
// The library queues one frame per completed stream, and closes the connection at 16,384
// queued frames. Its only setting that avoids this removes the stream limit, so this function
// wraps an unexported callback. It panics in every test if an upgrade renames the
// fields. See journal/subscriptions.md.
func coalesceStreamCredit(connection *quic.Conn) {
	streamMaps := reflect.ValueOf(connection).Elem().FieldByName("streamsMap").Elem()
	for _, mapName := range []string{"incomingBidiStreams", "incomingUniStreams"} {
		field := streamMaps.FieldByName(mapName).Elem().FieldByName("queueMaxStreamID")
		callback := reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
		queueFrame := reflect.ValueOf(callback.Interface())
		completedCount := 0 // Guarded by the map's mutex, which the callback's caller holds.
		callback.Set(reflect.MakeFunc(field.Type(), func(arguments []reflect.Value) []reflect.Value {
			if completedCount++; completedCount%streamCreditStep == 0 {
				queueFrame.Call(arguments)
			}
			return nil
		}))
	}
}
