package v1

import (
	"fmt"
	"slices"
)

// The further types of a Discovery, after AnnounceStart, AnnounceEnd and AnnounceUpdate. The others are those of routing, which a relay does not offer.
const (
	AnnounceSynced = 4
	AnnounceEdit   = 5 // ANNOUNCE_REQUEST
	AnnounceEditOK = 6 // ANNOUNCE_OK
)

const (
	maxIdentityBytes = 256
	flagUnavailable  = 0x1
	knownClaimFlags  = 0x7
	neutralPriority  = 128
)

// Identity distinguishes the broadcasts of one path. The zero value in a request selects any.
type Identity struct {
	Text     string
	IsMinted bool // A relay has chosen it.
}

func appendIdentity(buffer []byte, identity Identity) []byte {
	return appendBool(appendString07(buffer, identity.Text), identity.IsMinted)
}

func (d *decoder) readIdentity(isRequired bool) Identity {
	identity := Identity{Text: d.readString("identity"), IsMinted: d.readBool("minted")}
	if len(identity.Text) > maxIdentityBytes || identity.Text == "" && (isRequired || identity.IsMinted) {
		d.setMalformed("identity", fmt.Sprintf("has %d bytes, expected 1 to %d", len(identity.Text), maxIdentityBytes))
	}
	return identity
}

// Discovery is a message on the announce stream of Lite07, without the fields that a relay ignores: the epoch, the cost and the priority.
type Discovery struct {
	Type uint64
	// ID is an announce ID, or a prefix ID for AnnounceSynced. For AnnounceStart it is how many starts ago the base of its path was, or 0.
	ID uint64

	KeptSegmentCount uint64 // Of the base.
	Suffix           string
	Identity         Identity
	Chain            []uint64 // The relays that the claim has crossed.
	IsUnavailable    bool

	RemovedIDs    []uint64
	AddedPrefixes []string
	HasMore       bool // The next message continues the edit.
}

// AppendDiscovery appends message with its type. An edit requests hidden paths too.
func AppendDiscovery(buffer []byte, message *Discovery) []byte {
	buffer = append(buffer, byte(message.Type))
	bodyOffset := len(buffer)
	switch message.Type {
	case AnnounceStart:
		buffer = appendString07(appendVarints07(buffer, message.ID, message.KeptSegmentCount), message.Suffix)
		buffer = appendClaim(appendIdentity(buffer, message.Identity), message)
	case AnnounceUpdate:
		buffer = appendClaim(appendVarints07(buffer, message.ID), message)
	case AnnounceEnd:
		buffer = appendVarints07(buffer, message.ID, 0)
	case AnnounceSynced:
		buffer = appendVarints07(buffer, message.ID)
	case AnnounceEdit:
		buffer = appendVarints07(appendBool(buffer, message.HasMore), uint64(len(message.RemovedIDs)))
		buffer = appendVarints07(appendVarints07(buffer, message.RemovedIDs...), uint64(len(message.AddedPrefixes)))
		for _, prefix := range message.AddedPrefixes {
			buffer = appendBool(appendString07(buffer, prefix), true)
		}
	}
	return finishMessage07(buffer, bodyOffset)
}

// appendClaim appends the epoch 0, and a claim whose cost is the length of its chain.
func appendClaim(buffer []byte, message *Discovery) []byte {
	hopCount := uint64(len(message.Chain))
	buffer = append(appendBool(appendVarints07(buffer, 0, hopCount, 0), message.IsUnavailable), neutralPriority)
	return appendVarints07(appendVarints07(buffer, hopCount), message.Chain...)
}

// ParseDiscovery normalizes paths, and leaves their limits to the caller.
func ParseDiscovery(buffer []byte, message *Discovery) (byteCount int, err error) {
	d := decoder{version: Lite07}
	switch *message = (Discovery{Type: d.startTypedMessage(buffer)}); message.Type {
	case AnnounceStart:
		message.ID, message.KeptSegmentCount = d.readVarint("path base"), d.readVarint("path keep")
		message.Suffix, message.Identity = d.readPathString("suffix"), d.readIdentity(true)
		d.readClaim(message)
	case AnnounceUpdate:
		message.ID = d.readVarint("announce ID")
		d.readClaim(message)
	case AnnounceEnd:
		message.ID = d.readVarint("announce ID")
		d.readBool("lost")
	case AnnounceSynced:
		message.ID = d.readVarint("prefix ID")
	case AnnounceEdit:
		message.HasMore = d.readBool("more")
		message.RemovedIDs = readList(&d, "remove count", func() uint64 { return d.readVarint("prefix ID") })
		message.AddedPrefixes = readList(&d, "add count", func() string {
			defer d.readBool("hidden")
			return d.readPathString("prefix")
		})
	case AnnounceEditOK:
	default:
		return 0, fmt.Errorf("%w: announce message type %d is unknown, or belongs to routing", ErrMalformed, message.Type)
	}
	d.limitErr = nil
	return d.getResult()
}

func (d *decoder) readClaim(message *Discovery) {
	d.readVarint("epoch")
	d.readVarint("cost")
	d.readVarint("above")
	flags := d.readByte("flags")
	if message.IsUnavailable = flags&flagUnavailable != 0; flags&^knownClaimFlags != 0 {
		d.setMalformed("flags", fmt.Sprintf("are %#x, expected only bits of %#x", flags, knownClaimFlags))
	}
	d.readByte("priority")
	if message.Chain = readList(d, "chain count", func() uint64 { return d.readVarint("relay") }); len(message.Chain) >= MaxHopCount {
		d.setMalformed("chain count", fmt.Sprintf("is %d, the limit is %d", len(message.Chain), MaxHopCount-1))
	}
}

// CheckPrefixSet returns an error unless a subscriber may watch all of prefixes at once.
func CheckPrefixSet(prefixes []string) error {
	sorted, byteCount := make([]string, len(prefixes)), 0
	for index, prefix := range prefixes {
		sorted[index], byteCount = prefix+"/", byteCount+len(prefix) // With the separator, the paths under a prefix follow it directly.
	}
	if byteCount > MaxMessageBytes {
		return fmt.Errorf("%w: the prefixes have %d bytes, the limit is %d", ErrMalformed, byteCount, MaxMessageBytes)
	}
	slices.Sort(sorted)
	for index := 1; index < len(sorted); index++ {
		if previous := sorted[index-1]; HasPrefix(sorted[index], previous[:len(previous)-1]) || sorted[index] == "/" {
			return fmt.Errorf("%w: the prefixes %.100q and %.100q overlap", ErrMalformed, previous, sorted[index])
		}
	}
	return nil
}
