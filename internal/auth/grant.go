// Package auth decides what a client session may publish and subscribe to.
package auth

import (
	"slices"
	"time"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// Grant is what one session may do. Every path on the session's wire is relative
// to Root: its name in the mesh is v1.JoinPath(Root, path). All paths are normalized.
type Grant struct {
	// Subject identifies the client in logs. It may be empty.
	Subject string
	// Root is the path of the connection URL, or over raw QUIC the certificate's root.
	Root string
	// Put and Get are the prefixes, relative to Root, that the session may publish
	// under, and watch and subscribe to. They are sorted, and none contains
	// another. The prefix "" allows everything, and an empty list nothing.
	Put, Get []string
	// Expiry is when the session must end. It is zero for no limit.
	Expiry time.Time

	// source is what an Authenticator has derived the grant from.
	source *grantSource
}

// NewGrant returns a grant without expiry, with its paths normalized.
func NewGrant(root string, put, get []string) Grant {
	return Grant{Root: v1.NormalizePath(root), Put: normalizePrefixes(put), Get: normalizePrefixes(get)}
}

// AllowsPut reports whether the session may publish path, which is relative to Root.
func (g Grant) AllowsPut(path []byte) bool { return matchesAnyPrefix(path, g.Put) }

// AllowsGet reports whether the session may see and subscribe to path, which is relative to Root.
func (g Grant) AllowsGet(path string) bool { return matchesAnyPrefix(path, g.Get) }

// IntersectGet returns disjoint prefixes that together match exactly the paths
// under prefix that AllowsGet accepts. Argument and result are relative to Root.
func (g Grant) IntersectGet(prefix string) []string { return intersectPrefixes(g.Get, prefix) }

// moveRoot returns the part of g that lies under the normalized path root, relative to it.
func (g Grant) moveRoot(root string) Grant {
	convertPrefixes := func(prefixes []string) []string {
		absolutePrefixes := make([]string, len(prefixes))
		for index, prefix := range prefixes {
			absolutePrefixes[index] = v1.JoinPath(g.Root, prefix)
		}
		result := intersectPrefixes(absolutePrefixes, root)
		for index, prefix := range result {
			result[index], _ = v1.CutPrefix(prefix, root)
		}
		return result
	}
	return Grant{Subject: g.Subject, Root: root, Put: convertPrefixes(g.Put), Get: convertPrefixes(g.Get), Expiry: g.Expiry}
}

// coversGrant reports whether g allows every name that other allows. Their roots may differ.
func (g Grant) coversGrant(other Grant) bool {
	g, other = g.moveRoot(""), other.moveRoot("")
	return !slices.ContainsFunc(other.Put, func(prefix string) bool { return !matchesAnyPrefix(prefix, g.Put) }) &&
		!slices.ContainsFunc(other.Get, func(prefix string) bool { return !matchesAnyPrefix(prefix, g.Get) })
}

func (g Grant) isEmpty() bool { return len(g.Put) == 0 && len(g.Get) == 0 }

func matchesAnyPrefix[Path string | []byte](path Path, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return v1.HasPrefix(path, prefix) })
}

func intersectPrefixes(prefixes []string, scope string) []string {
	if matchesAnyPrefix(scope, prefixes) {
		return []string{scope}
	}
	var result []string
	for _, prefix := range prefixes {
		if v1.HasPrefix(prefix, scope) {
			result = append(result, prefix)
		}
	}
	return result
}

func normalizePrefixes(prefixes []string) []string {
	sorted := make([]string, len(prefixes))
	for index, prefix := range prefixes {
		sorted[index] = v1.NormalizePath(prefix)
	}
	slices.Sort(sorted) // A prefix sorts before every path that it matches.
	var result []string
	for _, prefix := range sorted {
		if !matchesAnyPrefix(prefix, result) {
			result = append(result, prefix)
		}
	}
	return result
}
