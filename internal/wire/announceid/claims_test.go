package announceid

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func newClaimDecoder() *ClaimDecoder {
	return &ClaimDecoder{OnEdit: func(*v1.Discovery) error { return nil }, OnEditOK: func() (bool, error) { return false, nil }}
}

func makeClaim(path, identity string) v1.Discovery {
	return v1.Discovery{Type: v1.AnnounceStart, Suffix: path, Identity: v1.Identity{Text: identity}}
}

// describeChange refuses the names that contain "refused". It parses each Active twice, as a caller that had to wait does.
func describeChange(t *testing.T, d *ClaimDecoder, parsed v1.Discovery) string {
	var message v1.Announce
	data := v1.AppendDiscovery(nil, &parsed)
	change, _, err := d.ParseMessage(data, &message)
	if require.NoError(t, err); change == ChangeNone {
		return ""
	} else if !message.Active {
		return "end " + string(message.Suffix)
	}
	_, _, err = d.ParseMessage(data, &message)
	require.NoError(t, err)
	d.FinishStart(&message, !strings.Contains(string(message.Suffix), "refused"))
	return fmt.Sprint("start ", string(message.Suffix), " by x: ", message.Hops[0] == computeHopID(v1.Identity{Text: "x"}))
}

func TestLatestClaimOfAPathIsItsPublication(t *testing.T) {
	d := newClaimDecoder()
	for index, step := range []struct {
		message  v1.Discovery
		expected string
	}{
		{makeClaim("a/b", "x"), "start a/b by x: true"},
		{makeClaim("a/b", "y"), "start a/b by x: false"},
		{v1.Discovery{Type: v1.AnnounceEnd, ID: 1}, "start a/b by x: true"},
		{makeClaim("a/b", "z"), "start a/b by x: false"},
		{v1.Discovery{Type: v1.AnnounceEnd, ID: 0}, ""},
		{v1.Discovery{ID: 1, KeptSegmentCount: 1, Suffix: "c", Identity: v1.Identity{Text: "x"}, IsUnavailable: true}, ""},
		{v1.Discovery{Type: v1.AnnounceEnd, ID: 2}, "end a/b"},
		{v1.Discovery{Type: v1.AnnounceUpdate, ID: 3}, "start a/c by x: true"},
		{v1.Discovery{Type: v1.AnnounceUpdate, ID: 3}, ""},
		{v1.Discovery{Type: v1.AnnounceEnd, ID: 3}, "end a/c"},
	} {
		require.Equal(t, step.expected, describeChange(t, d, step.message), "step %d", index)
	}
	assert.Zero(t, len(d.claims)+len(d.available)+d.unpublishedBytes)
}

func TestRefusedClaimsAreBasesWithinABound(t *testing.T) {
	d := newClaimDecoder()
	for number := range maxUnpublishedBytes / claimOverheadBytes {
		describeChange(t, d, makeClaim(fmt.Sprint("a/refused-", number), "x"))
	}
	assert.LessOrEqual(t, d.unpublishedBytes, maxUnpublishedBytes)
	next := v1.Discovery{ID: d.startCount, KeptSegmentCount: 1, Suffix: "b", Identity: v1.Identity{Text: "x"}}
	assert.Equal(t, "start a/b by x: true", describeChange(t, d, next))
	next.ID = 2
	assert.Equal(t, "start */b by x: true", describeChange(t, d, next))
}

func FuzzClaimDecoder(f *testing.F) {
	var seed []byte
	for _, message := range []v1.Discovery{makeClaim("a/b", "x"), {ID: 1, KeptSegmentCount: 2, Identity: v1.Identity{Text: "y"}}, {Type: v1.AnnounceEnd, ID: 1}} {
		seed = v1.AppendDiscovery(seed, &message)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		d, message := newClaimDecoder(), v1.Announce{}
		for {
			change, byteCount, err := d.ParseMessage(data, &message)
			if data = data[byteCount:]; err != nil {
				break
			} else if change != ChangeNone && message.Active {
				d.FinishStart(&message, len(data)%2 == 0)
			}
		}
		for _, remaining := range d.claims {
			d.removeClaim(remaining)
		}
		require.Zero(t, len(d.available)+d.unpublishedBytes)
	})
}
