package lease

import (
	"encoding/binary"

	"github.com/relaymesh/relaymesh/internal/wire/field"
)

// maxOutrankedIDs, two per report, fit into one item. A report that exceeds them is repeated at the standby's next review.
const maxOutrankedIDs = 1024

// ReportOutranked tells the peer that a standby has got standbyID, which exceeds the id of its publication. The peer must state runs.
func (p *Peer) ReportOutranked(id, standbyID uint64) {
	if len(p.outrankedIDs) < maxOutrankedIDs {
		p.outrankedIDs = append(p.outrankedIDs, id, standbyID)
		p.wake()
	}
}

func (p *Peer) appendOutranked(output []byte) []byte {
	if len(p.outrankedIDs) == 0 {
		return output
	}
	output, valueOffset := field.BeginItem(output, typeOutranked)
	for _, id := range p.outrankedIDs {
		output = binary.BigEndian.AppendUint64(output, id)
	}
	p.outrankedIDs = nil
	return field.FinishItem(output, valueOffset)
}

func (p *Peer) readOutranked(r *field.Reader) {
	for len(r.Rest) > 0 {
		if id, standbyID := r.ReadWord("publication ID"), r.ReadWord("standby ID"); r.Err == nil {
			p.table.listener.HandleOutranked(id, standbyID)
		}
	}
}
