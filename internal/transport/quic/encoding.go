package quic

import "github.com/quic-go/quic-go/quicvarint"

// decoder reads fields from data. After the first truncated field, all are zero and isTruncated is set.
type decoder struct {
	data        []byte
	isTruncated bool
}

func (d *decoder) readVarint() int64 {
	value, byteCount, err := quicvarint.Parse(d.data)
	if err != nil {
		*d = decoder{isTruncated: true}
		return 0
	}
	d.data = d.data[byteCount:]
	return int64(value)
}

func (d *decoder) readBytes(byteCount int64) []byte {
	if byteCount > int64(len(d.data)) {
		*d = decoder{isTruncated: true}
		return nil
	}
	field := d.data[:byteCount]
	d.data = d.data[byteCount:]
	return field
}

// readShortBytes reads a field that follows its length in one byte.
func (d *decoder) readShortBytes() []byte {
	if length := d.readBytes(1); length != nil {
		return d.readBytes(int64(length[0]))
	}
	return nil
}

func appendVarints(output []byte, values ...int64) []byte {
	for _, value := range values {
		output = quicvarint.Append(output, uint64(value))
	}
	return output
}

func getVarintLength(value int64) int { return quicvarint.Len(uint64(value)) }

func appendShortBytes(output, field []byte) []byte {
	return append(append(output, byte(len(field))), field...)
}
