package moqt

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"
)

func decodeHex(t testing.TB, text string) []byte {
	t.Helper()
	data, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestVarintsOfTheSpecification(t *testing.T) {
	for encoded, expected := range map[string]uint64{
		"25": 37, "bbbd": 15293, "ed7f3e7d": 226442877, "faa1a0e403d8": 2893212287960, "fc8998abc66bc0": 151288809941952,
		"fefa318fa8e3ca11": 70423237261249041, "ffffffffffffffffff": 1<<64 - 1, "7f": 127, "8080": 128, "ff0100000000000000": 1 << 56,
	} {
		data := decodeHex(t, encoded)
		if actual, byteCount := ParseVarint(data); actual != expected || byteCount != len(data) {
			t.Errorf("ParseVarint(%s) = %d, %d, expected %d", encoded, actual, byteCount, expected)
		}
		if actual := AppendVarint(nil, expected); !bytes.Equal(actual, data) {
			t.Errorf("AppendVarint(%d) = %x, expected %s", expected, actual, encoded)
		}
	}
	if actual, _ := ParseVarint([]byte{0x80, 0x25}); actual != 37 {
		t.Errorf("a longer encoding of 37 is decoded as %d", actual)
	}
}

var messageVectors = []struct {
	name             string
	message          Message
	draft18, draft22 string // draft22 is "=" if it is the same. A draft without the message has "".
}{
	{"SETUP", Message{Type: TypeSetup, Properties: MakePairs(Pair{Type: OptionPath, Bytes: []byte("/a")})}, "af00 0004 01 02 2f61", "="},
	{"GOAWAY", Message{Type: TypeGoaway, URI: "u", Timeout: 200}, "10 0005 0175 80c8 00", "10 0004 0175 80c8"},
	{"REQUEST_ERROR", Message{Type: TypeRequestError, Code: ErrorDoesNotExist, RetryInterval: 1, Reason: "no"}, "05 0005 10 01 026e6f", "="},
	{"PUBLISH_DONE", Message{Type: TypePublishDone, Code: DoneTrackEnded, StreamCount: 3}, "0b 0003 02 03 00", "="},
	{"NAMESPACE", Message{Type: TypeNamespace, Namespace: Namespace{"a", "bc"}}, "08 0006 02 0161 026263", "="},
	{
		"SUBSCRIBE", Message{Type: TypeSubscribe, RequestID: 2, Namespace: Namespace{"a"}, TrackName: "t", Parameters: Parameters{
			Numbers: map[ParameterType]uint64{ParameterRendezvousTimeout: 500, ParameterPriority: 200}, Filter: &Filter{Kind: FilterNextObject},
		}},
		"03 000f 02 010161 0174 03 0481f4 1cc8 010102", "03 000e 02 010161 0174 03 0481f4 1cc8 0105",
	},
	{
		"SUBSCRIBE with a fill",
		Message{Type: TypeSubscribe, Parameters: Parameters{Fill: &Parameters{Filter: &Filter{Kind: FilterRelative, GroupCount: 1}}}},
		"", "03 000a 00 00 00 01 23 04 01 21 0101",
	},
	{
		"SUBSCRIBE_OK", Message{
			Type: TypeSubscribeOK, TrackAlias: 7, Parameters: Parameters{Largest: &Location{5, 6}},
			Properties: MakePairs(Pair{Type: PropertyPriority, Number: 3}, Pair{Type: PropertyTimescale, Number: 1000}),
		},
		"04 000a 07 01 090506 0883e8 0603", "=",
	},
	{
		"FETCH of whole groups", Message{Type: TypeFetch, Namespace: Namespace{"a"}, TrackName: "t", Parameters: Parameters{
			Filter: &Filter{Kind: FilterAbsolute, Start: Location{3, 1}, End: Location{5, Unbounded.Object}},
		}},
		"16 000c 00 01 010161 0174 0301 0500 00", "16 000c 00 010161 0174 01 21 03030102",
	},
	{
		"joining FETCH",
		Message{Type: TypeFetch, RequestID: 4, IsJoining: true, JoinedRequestID: 2, Parameters: Parameters{Filter: &Filter{Kind: FilterRelative, GroupCount: 1}}},
		"16 0005 04 02 02 00 00", "",
	},
	{"FETCH_OK", Message{Type: TypeFetchOK, End: Location{5, 2}, IsEndOfTrack: true}, "18 0004 01 0503 00", "18 0004 01 0502 00"},
}

func visitMessageVectors(t testing.TB, visit func(name string, draft *Draft, message Message, encoded []byte)) {
	for _, vector := range messageVectors {
		for draft, text := range map[*Draft]string{Draft18: vector.draft18, Draft22: strings.Replace(vector.draft22, "=", vector.draft18, 1)} {
			if text != "" {
				visit(vector.name+" of "+draft.Protocol, draft, vector.message, decodeHex(t, text))
			}
		}
	}
}

func TestMessageVectors(t *testing.T) {
	visitMessageVectors(t, func(name string, draft *Draft, expected Message, encoded []byte) {
		if actual := draft.AppendMessage(nil, expected); !bytes.Equal(actual, encoded) {
			t.Errorf("%s is encoded as %x, expected %x", name, actual, encoded)
		}
		if actual, byteCount, err := draft.ParseMessage(append(encoded, 0xff)); err != nil || byteCount != len(encoded) || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s is decoded as %+v with %d bytes and error %v, expected %+v", name, actual, byteCount, err, expected)
		}
		for length := range encoded {
			if _, _, err := draft.ParseMessage(encoded[:length]); !errors.Is(err, ErrIncomplete) {
				t.Errorf("the first %d bytes of %s give error %v, expected ErrIncomplete", length, name, err)
			}
		}
		stream := bytes.NewReader(append(encoded, 0xff))
		messageType, _ := ReadVarint(stream)
		if actual, err := draft.ReadMessage(stream, MessageType(messageType)); err != nil || stream.Len() != 1 || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s is read as %+v with error %v and %d unread bytes, expected %+v and 1", name, actual, err, stream.Len(), expected)
		}
	})
	if _, err := Draft18.ReadMessage(bytes.NewReader([]byte{0, 1}), TypeRequestOK); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("a stream that ends before the body gives error %v, expected io.ErrUnexpectedEOF", err)
	}
}

func TestMalformedMessagesNameTheirCause(t *testing.T) {
	for text, expected := range map[string]string{
		"21":                   "message type 0x21 is unknown",
		"22 0001 00":           "message type 0x22 is unknown",
		"08 0002 01 00":        "namespace field is empty",
		"08 0001 21":           "number of namespace fields is 33",
		"08 0002 00 00":        "1 bytes follow",
		"0b 0002 02 03":        "exceeds the length",
		"07 0003 01 3501":      "parameter type 0x35 is unknown",
		"07 0005 02 1001 0001": "parameter type 0x10 is repeated",
		"07 0003 01 2200":      "value 0 of parameter type 0x22",
		"07 0004 01 03 0104":   "token alias type is 4",
		"07 0003 00 0105":      "exceeds the length",
		"07 000f 01 210c 04 0200 ffffffffffffffffff": "end group delta",
	} {
		if _, _, err := Draft18.ParseMessage(decodeHex(t, text)); !errors.Is(err, ErrMalformed) || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s gives error %v, expected ErrMalformed with %q", text, err, expected)
		}
	}
}

func TestAppendNamespaceChangeEqualsAppendMessage(t *testing.T) {
	for _, path := range []string{"", "a", "a/bc/d", strings.Repeat("x", 300) + "/y"} {
		for isActive, messageType := range map[bool]MessageType{true: TypeNamespace, false: TypeNamespaceDone} {
			expected := Draft22.AppendMessage([]byte{9}, Message{Type: messageType, Namespace: SplitPath(path)})
			if actual := AppendNamespaceChange([]byte{9}, isActive, path); !bytes.Equal(actual, expected) {
				t.Errorf("path %q is encoded as %x, expected %x", path, actual, expected)
			}
		}
	}
}

func TestFilterRanges(t *testing.T) {
	largest := &Location{7, 3}
	for filter, expected := range map[Filter]Location{
		{}: {}, {Kind: FilterNextObject}: {7, 4}, {Kind: FilterRelative}: {8, 0}, {Kind: FilterRelative, GroupCount: 2}: {6, 0}, {Kind: FilterRelative, GroupCount: 99}: {},
	} {
		if actual := filter.ComputeRange(largest); actual != (Range{expected, Unbounded}) {
			t.Errorf("filter %+v selects %v, expected all from %v", filter, actual, expected)
		}
		if actual := filter.ComputeRange(nil); actual != (Range{End: Unbounded}) {
			t.Errorf("filter %+v selects %v of an empty track, expected everything", filter, actual)
		}
	}
}

// subgroupVector has the subgroup ID of its first object, a default priority, properties, a gap, and an End of Group.
const subgroupVector = "33 02 09  05 020401 02 6162  01 00 0000  00 00 0003"

func TestSubgroupVector(t *testing.T) {
	data := decodeHex(t, subgroupVector)
	header, offset, err := ParseSubgroup(data)
	if err != nil || header.TrackAlias != 2 {
		t.Fatalf("header is %+v with error %v, expected the track alias 2", header, err)
	}
	for _, expected := range []Object{
		{Location: Location{9, 5}, Subgroup: 5, Properties: Pairs{4, 1}, Payload: []byte("ab")},
		{Location: Location{9, 7}, Subgroup: 5, Payload: []byte{}},
		{Location: Location{9, 8}, Subgroup: 5, Payload: []byte{}, Status: StatusEndOfGroup},
	} {
		actual, byteCount, err := header.ParseObject(data[offset:])
		if offset += byteCount; err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("object is %+v with error %v, expected %+v", actual, err, expected)
		}
	}
	if _, _, err := header.ParseObject(decodeHex(t, "00 00 e2000001")); !errors.Is(err, ErrObjectTooLarge) {
		t.Errorf("the length of an oversized payload gives error %v, expected ErrObjectTooLarge", err)
	}
}

// fetchVector has an absolute object, one with only prior fields, an unknown range, and a datagram of a later group.
const fetchVector = "1f 04 02 01 80 0161  01 0162  810c 0509  4c 01 03 00"

func TestFetchVector(t *testing.T) {
	data, stream := decodeHex(t, fetchVector), FetchStream{}
	for _, expected := range []Object{
		{Location: Location{4, 1}, Subgroup: 2, Priority: 128, HasPriority: true, Payload: []byte("a")},
		{Location: Location{4, 2}, Subgroup: 2, Priority: 128, HasPriority: true, Payload: []byte("b")},
		{Location: Location{5, 9}},
		{Location: Location{7, 3}, Priority: 128, HasPriority: true, Payload: []byte{}, IsDatagram: true},
	} {
		actual, rangeKind, byteCount, err := stream.ParseObject(Draft22, data)
		if data = data[byteCount:]; err != nil || (rangeKind == RangeUnknown) == expected.HasPriority || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("entry is %+v with error %v, expected %+v", actual, err, expected)
		}
	}
}

func FuzzMessage(f *testing.F) {
	visitMessageVectors(f, func(_ string, draft *Draft, _ Message, encoded []byte) { f.Add(draft == Draft22, encoded) })
	f.Fuzz(func(t *testing.T, isDraft22 bool, data []byte) {
		draft := map[bool]*Draft{false: Draft18, true: Draft22}[isDraft22]
		expected, _, err := draft.ParseMessage(data)
		if err != nil {
			return
		}
		_, _ = ParseSetup(expected.Properties)
		expected.Properties.FindNumber(PropertyTimescale)
		for p := &expected.Parameters; p != nil; p = p.Fill {
			p.HasTokenAlias, p.HasRangeFilter = false, false
		}
		if actual, _, err := draft.ParseMessage(draft.AppendMessage(nil, expected)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("%+v is decoded again as %+v with error %v", expected, actual, err)
		}
	})
}

func FuzzSubgroup(f *testing.F) {
	f.Add(decodeHex(f, subgroupVector))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoder, byteCount, err := ParseSubgroup(data)
		var encoder, checker Subgroup
		for isFirst := true; err == nil; isFirst = false {
			var expected Object
			data = data[byteCount:]
			if expected, byteCount, err = decoder.ParseObject(data); err != nil {
				return
			}
			if isFirst {
				encoder, encoder.hasObject = decoder, false
				checker, _, _ = ParseSubgroup(encoder.AppendHeader(nil))
			}
			actual, _, err := checker.ParseObject(append(encoder.AppendObjectPrefix(nil, &expected), expected.Payload...))
			if err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("%+v is decoded again as %+v with error %v", expected, actual, err)
			}
		}
	})
}

func FuzzDatagram(f *testing.F) {
	f.Add(decodeHex(f, "01 02 03 04 80 020401 6162"))
	f.Add(decodeHex(f, "2c 02 03 03"))
	f.Fuzz(func(t *testing.T, data []byte) {
		trackAlias, expected, err := ParseDatagram(data)
		if err != nil || !expected.IsDatagram {
			return
		}
		actualAlias, actual, err := ParseDatagram(append(AppendDatagramPrefix(nil, trackAlias, &expected), expected.Payload...))
		if len(actual.Payload)+len(expected.Payload) == 0 {
			actual.Payload = expected.Payload
		}
		if err != nil || actualAlias != trackAlias || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("%+v is decoded again as %+v with error %v", expected, actual, err)
		}
	})
}

func FuzzFetchStream(f *testing.F) {
	f.Add(false, decodeHex(f, fetchVector))
	f.Fuzz(func(t *testing.T, isDescending bool, data []byte) {
		_, _, _ = ParseFetchHeader(data)
		decoder := FetchStream{IsDescending: isDescending}
		encoder, checker := decoder, decoder
		for {
			expected, rangeKind, byteCount, err := decoder.ParseObject(Draft22, data)
			if data = data[byteCount:]; err != nil {
				return
			}
			var encoded []byte
			if rangeKind != 0 {
				encoded = encoder.AppendUnknownRange(nil, expected.Location)
			} else {
				encoded = append(encoder.AppendObjectPrefix(nil, &expected), expected.Payload...)
			}
			if actual, _, _, err := checker.ParseObject(Draft22, encoded); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("%+v is decoded again as %+v with error %v", expected, actual, err)
			}
		}
	})
}
