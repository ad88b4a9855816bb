package post

import "time"

// Meter gives each key an allowance for each second. It remembers only the
// keys of the present second, so its size is bounded by the traffic.
type Meter[K comparable] struct {
	PerSecond int
	second    time.Duration
	used      map[K]int
}

// Allow charges a cost, unless the key has had its allowance. The last charge may overdraw it.
func (m *Meter[K]) Allow(now time.Duration, key K, cost int) bool {
	if second := now / time.Second; second != m.second || m.used == nil {
		m.second, m.used = second, make(map[K]int, len(m.used))
	}
	used := m.used[key]
	if used >= m.PerSecond {
		return false
	}
	m.used[key] = used + cost
	return true
}
