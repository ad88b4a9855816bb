package juror

// lately is a map that forgets after one or two spans of some clock.
type lately[K comparable, V any] struct {
	newer, older map[K]V
	turnAt       int64
}

func (l *lately[K, V]) age(now, span int64) {
	if now >= l.turnAt {
		l.newer, l.older, l.turnAt = nil, l.newer, now+span
	}
}

func (l *lately[K, V]) put(key K, value V) {
	if l.newer == nil {
		l.newer = make(map[K]V, len(l.older))
	}
	l.newer[key] = value
}

func (l *lately[K, V]) get(key K) (value V, found bool) {
	if value, found = l.newer[key]; !found {
		value, found = l.older[key]
	}
	return value, found
}
