package mediawire

import (
	"fmt"

	"github.com/relaymesh/relaymesh/internal/media"
)

// Message is a media.Message, a Binding or a BindingRequest, by value.
type Message any

// Binding tells a publisher the publication of one of its announcements.
type Binding struct {
	BindingRequest
	Publication media.Publication // The zero value if the relay has refused the announcement, or no longer knows it.
}

// BindingRequest asks an origin for a Binding. It can overtake the announcement, or follow its end.
type BindingRequest struct {
	Broadcast string
	// ActiveNumber is the announcement's number among the Active messages of the session's first announce stream, from 1.
	ActiveNumber uint64
}

// Message types.
const (
	typeQuery = iota + 1
	typeAnswer
	typeRefusal
	typeRequest
	typeCancel
	typeUnavailable
	typeReset
	typeOffer
	typeAcknowledgement
	typeBindingRequest
	typeBinding
	typeProgress
)

// AppendMessage appends a control message.
func AppendMessage(buffer []byte, message Message) []byte {
	return finishFrame(appendFields(append(buffer, 0), message), len(buffer), 0)
}

func appendFields(buffer []byte, message Message) []byte {
	switch m := message.(type) {
	case media.Query:
		buffer = appendTrack(appendNumbers(buffer, typeQuery, uint64(m.ID), uint64(m.Kind)), m.Track)
		buffer = appendPublication(appendPublication(buffer, m.Publication), m.Via)
		return appendNumbers(buffer, uint64(m.Log), m.ResumeGroup, uint64(m.Priority), uint64(m.Subscription), m.ResumeDigest)
	case media.Answer:
		return appendLogInfo(appendNumbers(buffer, typeAnswer, uint64(m.Query), uint64(m.Subscription), m.StartGroup), m.Log)
	case media.Refusal:
		return appendNumbers(buffer, typeRefusal, uint64(m.Query), limitNumber(m.Code), encodeFlags(m.IsAbsent, m.IsAssumed))
	case media.Request:
		buffer = appendTrack(appendNumbers(buffer, typeRequest, uint64(m.Subscription), uint64(m.Log)), m.Track)
		return appendPreferences(appendRanges(appendPublication(buffer, m.Publication), m.Ranges), m.Preferences)
	case media.Cancel:
		buffer = appendPosition(appendNumbers(buffer, typeCancel, uint64(m.Subscription), encodeDuration(m.Linger)), m.Head)
		return appendNumbers(buffer, encodeFlags(m.IsDisplaced, m.IsInterrupted))
	case media.Unavailable:
		buffer = appendRanges(appendNumbers(buffer, typeUnavailable, uint64(m.Subscription)), m.Ranges)
		return appendNumbers(buffer, encodeFlags(m.IsSkipped, m.HasObject))
	case media.Progress:
		return appendNumbers(buffer, typeProgress, uint64(m.Subscription))
	case media.Reset:
		return appendNumbers(buffer, typeReset, uint64(m.Subscription), limitNumber(m.Code))
	case media.Offer:
		return appendRanges(appendLogInfo(appendTrack(append(buffer, typeOffer), m.Track), m.Log), m.Ranges)
	case media.Acknowledgement:
		return appendNumbers(appendTrack(append(buffer, typeAcknowledgement), m.Track), uint64(m.Log), encodeFlags(m.HasEvicted))
	case BindingRequest:
		return appendBytes(appendNumbers(buffer, typeBindingRequest, m.ActiveNumber), m.Broadcast)
	case Binding:
		return appendPublication(appendBytes(appendNumbers(buffer, typeBinding, m.ActiveNumber), m.Broadcast), m.Publication)
	}
	panic(fmt.Sprintf("message has the unknown type %T", message))
}

// ParseMessage decodes a control message.
func ParseMessage(buffer []byte) (message Message, byteCount int, err error) {
	r, byteCount, err := startFrame(buffer, MaxMessageBytes)
	if err != nil {
		return nil, 0, err
	}
	message = r.readMessage()
	return message, byteCount, r.checkEnd()
}

func (r *reader) readMessage() Message {
	switch messageType := r.readNumber("message type"); messageType {
	case typeQuery:
		return media.Query{
			ID: r.readQueryID(), Kind: media.QueryKind(r.readEnumeration("query kind", uint8(media.QueryLocate))), Track: r.readTrack(),
			Publication: r.readPublication(), Via: r.readPublication(), Log: r.readLogID(),
			ResumeGroup: r.ReadUnsigned("resume group", media.MaxNumber+2), Priority: r.readPriority(),
			Subscription: r.readSubscriptionID(), ResumeDigest: r.readNumber("resume digest"),
		}
	case typeAnswer:
		return media.Answer{Query: r.readQueryID(), Subscription: r.readSubscriptionID(), StartGroup: r.readNumber("start group"), Log: r.readLogInfo()}
	case typeRefusal:
		m := media.Refusal{Query: r.readQueryID(), Code: r.readNumber("code")}
		r.readFlags(&m.IsAbsent, &m.IsAssumed)
		return m
	case typeRequest:
		return media.Request{
			Subscription: r.readSubscriptionID(), Log: r.readLogID(), Track: r.readTrack(),
			Publication: r.readPublication(), Ranges: r.readRanges(), Preferences: r.readPreferences(),
		}
	case typeCancel:
		m := media.Cancel{Subscription: r.readSubscriptionID(), Linger: r.readDuration("linger"), Head: r.readBound()}
		r.readFlags(&m.IsDisplaced, &m.IsInterrupted)
		return m
	case typeUnavailable:
		m := media.Unavailable{Subscription: r.readSubscriptionID(), Ranges: r.readRanges()}
		r.readFlags(&m.IsSkipped, &m.HasObject)
		return m
	case typeProgress:
		return media.Progress{Subscription: r.readSubscriptionID()}
	case typeReset:
		return media.Reset{Subscription: r.readSubscriptionID(), Code: r.readNumber("code")}
	case typeOffer:
		return media.Offer{Track: r.readTrack(), Log: r.readLogInfo(), Ranges: r.readRanges()}
	case typeAcknowledgement:
		m := media.Acknowledgement{Track: r.readTrack(), Log: r.readLogID()}
		r.readFlags(&m.HasEvicted)
		return m
	case typeBindingRequest:
		return r.readBindingRequest()
	case typeBinding:
		return Binding{r.readBindingRequest(), r.readPublication()}
	default:
		r.Fail("message type %d is unknown", messageType)
		return nil
	}
}

func (r *reader) readBindingRequest() BindingRequest {
	return BindingRequest{ActiveNumber: r.readNumber("active number"), Broadcast: r.readBroadcast()}
}
