package lease

import (
	"encoding/binary"
	"slices"

	"github.com/relaymesh/relaymesh/internal/wire/field"
)

const (
	// reportedIDsPerItem is a multiple of the IDs of each kind of report.
	reportedIDsPerItem = 1024
	// maxReportedIDs bounds the memory for a peer that does not read.
	maxReportedIDs = 1 << 20
)

// Rank is the position of the publication with ID among the live ones of its name.
type Rank struct {
	ID uint64
	// OlderID and NewerID are those of the adjacent publications. OlderID may be 0.
	OlderID, NewerID uint64
}

// ReportOutranked tells the peer that a standby has got standbyID, which exceeds the id of its publication. The peer must state runs.
func (p *Peer) ReportOutranked(id, standbyID uint64) { p.queueReport(&p.outrankedIDs, id, standbyID) }

// ReportRank tells a peer that SupportsRanks that its publication with id continues a standby of another rank.
func (p *Peer) ReportRank(id uint64, previous Rank) {
	p.queueReport(&p.rankIDs, id, previous.ID, previous.OlderID, previous.NewerID)
}

func (p *Peer) queueReport(queue *[]uint64, ids ...uint64) {
	if len(*queue) < maxReportedIDs {
		*queue = append(*queue, ids...)
		p.wake()
	}
}

func (p *Peer) appendRankReports(output []byte) []byte {
	output = appendIDItems(appendIDItems(output, typeOutranked, p.outrankedIDs), typeRanks, p.rankIDs)
	p.outrankedIDs, p.rankIDs = nil, nil
	return output
}

func appendIDItems(output []byte, itemType uint64, ids []uint64) []byte {
	for chunk := range slices.Chunk(ids, reportedIDsPerItem) {
		var valueOffset int
		output, valueOffset = field.BeginItem(output, itemType)
		for _, id := range chunk {
			output = binary.BigEndian.AppendUint64(output, id)
		}
		output = field.FinishItem(output, valueOffset)
	}
	return output
}

func (p *Peer) readOutranked(r *field.Reader) {
	for len(r.Rest) > 0 {
		if id, standbyID := r.ReadWord("publication ID"), r.ReadWord("standby ID"); r.Err == nil {
			p.table.listener.HandleOutranked(id, standbyID)
		}
	}
}

func (p *Peer) readRanks(r *field.Reader) {
	for len(r.Rest) > 0 {
		id := r.ReadWord("publication ID")
		if previous := (Rank{r.ReadWord("previous ID"), r.ReadWord("older ID"), r.ReadWord("newer ID")}); r.Err == nil {
			p.table.listener.HandleRank(id, previous)
		}
	}
}
