package names

import (
	"encoding/binary"
	"slices"
	"strings"
)

// Reference locates a name in an Arena.
type Reference uint32

const (
	chunkBytes = 32 << 10
	// alignment lets a Reference address 32 GiB.
	alignment          = 8
	referencesPerChunk = chunkBytes / alignment
	// A name follows its tag of 8 bytes and its length of 2.
	tagBytes    = 8
	headerBytes = tagBytes + 2
)

// Arena cuts names from chunks, which spares the garbage collector an object for each. No byte is ever
// overwritten, so a name stays valid as a string. A chunk is dropped with its last name. The zero value is empty.
type Arena struct {
	chunks    []chunk
	open      strings.Builder // The text of the chunk at openIndex.
	openIndex int
	// totalBytes is the length of all chunks, and usedBytes the part that has not been released.
	totalBytes, usedBytes int
}

type chunk struct {
	text      string
	usedBytes int
}

func getStoredBytes(nameBytes int) int {
	return (headerBytes + nameBytes + alignment - 1) / alignment * alignment
}

// AddName stores a name of less than 32,000 bytes, and one number with it.
func (a *Arena) AddName(name []byte, tag uint64) Reference {
	storedBytes := getStoredBytes(len(name))
	if min(a.open.Cap(), chunkBytes)-a.open.Len() < storedBytes {
		a.openChunk(min(max(a.usedBytes, storedBytes), chunkBytes)) // A small table stays small.
	}
	reference := Reference(a.openIndex*referencesPerChunk + a.open.Len()/alignment)
	var header [headerBytes]byte
	var padding [alignment]byte
	binary.LittleEndian.PutUint64(header[:], tag)
	binary.LittleEndian.PutUint16(header[tagBytes:], uint16(len(name)))
	a.open.Write(header[:])
	a.open.Write(name)
	a.open.Write(padding[:storedBytes-headerBytes-len(name)])
	a.chunks[a.openIndex] = chunk{a.open.String(), a.chunks[a.openIndex].usedBytes + storedBytes}
	a.totalBytes, a.usedBytes = a.totalBytes+storedBytes, a.usedBytes+storedBytes
	return reference
}

func (a *Arena) openChunk(capacity int) {
	if a.openIndex = slices.IndexFunc(a.chunks, func(c chunk) bool { return c.usedBytes == 0 }); a.openIndex < 0 {
		a.openIndex, a.chunks = len(a.chunks), append(a.chunks, chunk{})
	}
	a.open.Reset()
	a.open.Grow(capacity)
}

func (a *Arena) getText(reference Reference) string {
	return a.chunks[reference/referencesPerChunk].text[reference%referencesPerChunk*alignment:]
}

// GetName returns the name of AddName.
func (a *Arena) GetName(reference Reference) string {
	text := a.getText(reference)
	return text[headerBytes:][:int(text[tagBytes])|int(text[tagBytes+1])<<8]
}

// GetTag returns the tag of AddName.
func (a *Arena) GetTag(reference Reference) uint64 {
	return binary.LittleEndian.Uint64([]byte(a.getText(reference)[:tagBytes]))
}

// ReleaseName reverses AddName.
func (a *Arena) ReleaseName(reference Reference) {
	chunkIndex, storedBytes := int(reference/referencesPerChunk), getStoredBytes(len(a.GetName(reference)))
	released := &a.chunks[chunkIndex]
	if a.usedBytes, released.usedBytes = a.usedBytes-storedBytes, released.usedBytes-storedBytes; released.usedBytes > 0 {
		return
	}
	if a.totalBytes, *released = a.totalBytes-len(released.text), (chunk{}); chunkIndex == a.openIndex {
		a.open.Reset()
	}
}

// NeedsCompaction reports whether most bytes belong to released names. CompactName must then be called for each other name.
func (a *Arena) NeedsCompaction() bool { return a.totalBytes > 2*(a.usedBytes+chunkBytes) }

// CompactName moves a name out of a chunk that is mostly released, and returns its reference from now on.
func (a *Arena) CompactName(reference Reference) Reference {
	chunkIndex := int(reference / referencesPerChunk)
	if source := a.chunks[chunkIndex]; chunkIndex == a.openIndex || 2*source.usedBytes > len(source.text) {
		return reference
	}
	moved := a.AddName([]byte(a.GetName(reference)), a.GetTag(reference))
	a.ReleaseName(reference)
	return moved
}
