package moqt

import (
	"fmt"
	"strings"
)

// The limits of a full track name.
const (
	MaxNamespaceFields = 32
	MaxFullNameBytes   = 4096
)

// Namespace is a tuple of fields, none of which is empty.
type Namespace []string

// SplitPath returns the namespace that has one field for each segment of a normalized path.
func SplitPath(path string) Namespace {
	if path == "" {
		return nil
	}
	return strings.Split(path, "/")
}

// JoinPath is the inverse of SplitPath. It fails if a field contains a slash, since two namespaces would then have one path.
func (n Namespace) JoinPath() (string, error) {
	for _, value := range n {
		if strings.Contains(value, "/") {
			return "", fmt.Errorf("namespace field %.64q contains a slash, but each field must be one segment of a name", value)
		}
	}
	return strings.Join(n, "/"), nil
}

func (n Namespace) countBytes() (byteCount int) {
	for _, value := range n {
		byteCount += len(value)
	}
	return byteCount
}

func (r *reader) readNamespace() (namespace Namespace) {
	for range r.readBounded("number of namespace fields", MaxNamespaceFields) {
		value := r.readPrefixed("namespace field", MaxFullNameBytes)
		if len(value) == 0 {
			r.fail("a namespace field is empty")
		}
		namespace = append(namespace, string(value))
	}
	return namespace
}

func appendNamespace(buffer []byte, namespace Namespace) []byte {
	buffer = AppendVarint(buffer, uint64(len(namespace)))
	for _, value := range namespace {
		buffer = appendPrefixed(buffer, value)
	}
	return buffer
}

// AppendNamespaceChange appends a NAMESPACE or a NAMESPACE_DONE for a normalized path within the limits of a name. It does not allocate.
func AppendNamespaceChange(buffer []byte, isActive bool, suffix string) []byte {
	messageType := TypeNamespaceDone
	if isActive {
		messageType = TypeNamespace
	}
	buffer = append(buffer, byte(messageType), 0, 0, 0)
	bodyOffset := len(buffer) - 1
	for suffix != "" {
		var segment string
		segment, suffix, _ = strings.Cut(suffix, "/")
		buffer = appendPrefixed(buffer, segment)
		buffer[bodyOffset]++
	}
	return finishMessage(buffer, bodyOffset)
}
