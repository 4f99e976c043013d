package claims

import "github.com/relaymesh/relaymesh/internal/core/lease"

// StartWithID starts a publication without a session, like an origin that does not check whether it has used id before.
func (t *Table) StartWithID(name string, id uint64) error {
	table := localTable{t.localRoute.origin}
	err := table.StartPublication([]byte(name), id, 0)
	if err == nil {
		table.SetState(id, lease.Live, true)
	}
	return err
}

// EndID reverses StartWithID.
func (t *Table) EndID(id uint64) { localTable{t.localRoute.origin}.EndPublication(id) }
