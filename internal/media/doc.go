// Package media is the frame path as deterministic state machines, without I/O, locks, goroutines or a clock.
//
// A track is an immutable log with one writer. Objects, gaps and the end are records that cover ranges of positions,
// so caches merge them from any route in any order. Resumption, failover, backfill and FETCH are one rule: request
// the ranges that are missing. An announcement selects the log to follow, and ends no transfer.
//
// A relay and a client each have a Node, which caches logs. Three things attach to a Node:
//
//   - A Session exchanges Messages and Records with a neighbor, or with an adapter that translates them.
//   - A Viewer follows one track across publications, as a cursor on the cache, and computes a Result for each log.
//   - A Source is a local publisher of one name. It has a Writer for each log.
//
// The caller serializes all calls on a Node and on what is attached to it. One round is Node.Advance, any input,
// Node.Run, and then the Take methods of whatever has called its OnReady function. All output is pulled, so the caller's
// flow control decides when a record is chosen. Callbacks, including those of Router, must not call this package's state machines.
//
// Messages, their slices and Objects are immutable once they are passed in either direction. They can be shared between goroutines.
package media
