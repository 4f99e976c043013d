package nodetest

import (
	"github.com/relaymesh/relaymesh/internal/core/chain"
	"github.com/relaymesh/relaymesh/internal/core/claims"
	"github.com/relaymesh/relaymesh/internal/core/lease"
	"github.com/relaymesh/relaymesh/internal/wire/control"
)

// ScriptedOrigin is a direct peer with one publication, whose lease only SendStamp renews.
type ScriptedOrigin struct {
	*claims.Publication
	Peer *claims.Peer

	relay  *Relay
	member *lease.ProxyMember
	source lease.ProxySource
}

// AddScriptedOrigin adds such a peer with a first stamp, and runs the mesh until it is idle.
func (r *Relay) AddScriptedOrigin(originID, publicationID uint64, name string) ScriptedOrigin {
	config := claims.PeerConfig{ID: originID, WakeControl: func() {}, WakeAnnounce: func(claims.Class) {}}
	o := ScriptedOrigin{Peer: r.Table.AddPeer(config, r.Table.Leases.AddPeer(func() {}), 0), relay: r}
	o.member = &lease.ProxyMember{ID: lease.GetProxyID(claims.ComputePublicationKey(name, publicationID))}
	o.source = lease.ProxySource{OriginID: originID, HopCount: 1}
	o.SendStamp()
	o.Peer.HandleDistance(control.Distance{OriginID: originID, Depth: 1})
	o.Publication = o.Peer.HandleClaim(chain.Chain{originID}, publicationID, 0, []byte(name))
	r.mesh.RunUntilIdle()
	return o
}

// SendStamp says that the publisher has been heard now.
func (o ScriptedOrigin) SendStamp() {
	o.relay.Table.Leases.RenewProxyMember(o.member, o.source, o.relay.mesh.Now)
	o.relay.Table.Leases.StampProxySets()
}
