// Package fairshare chooses what to shed when tenants together hold too much.
package fairshare

import (
	"cmp"
	"slices"
)

// Ranked is an item with the bytes that its tenant holds until the item is shed.
type Ranked[Item any] struct {
	Item        Item
	TenantBytes int64
}

// RankByTenant returns the order of shedding in which each item belongs to the tenant that then holds the most.
// Within a tenant and among equals, later items go first.
func RankByTenant[Item any, Tenant comparable](items []Item, getUsage func(Item) (tenant Tenant, byteCount int64)) []Ranked[Item] {
	ranked, tenantBytes := make([]Ranked[Item], len(items)), map[Tenant]int64{}
	for index, item := range items {
		tenant, byteCount := getUsage(item)
		tenantBytes[tenant] += byteCount
		ranked[len(items)-1-index] = Ranked[Item]{item, tenantBytes[tenant]}
	}
	slices.SortStableFunc(ranked, func(a, b Ranked[Item]) int { return cmp.Compare(b.TenantBytes, a.TenantBytes) })
	return ranked
}
