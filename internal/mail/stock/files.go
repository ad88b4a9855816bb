package stock

import (
	"errors"
	"path/filepath"
)

func (s *Stock) files() map[string]*Set {
	return map[string]*Set{"stock.v1": &s.Set, "origins.v1": &s.Origins.Set, "sent.v1": &s.Sent, "regulars.v1": &s.Regulars}
}

// Open reads all that it can of what was kept in a folder. It must come before any other use.
func (s *Stock) Open(dir string) (err error) {
	s.dir = dir
	for name, set := range s.files() {
		err = errors.Join(err, set.Load(filepath.Join(dir, name)))
	}
	return err
}

// Flush returns once all that was learnt before it is in the folder, if one was opened.
func (s *Stock) Flush() (err error) {
	if s.dir == "" {
		return nil
	}
	for name, set := range s.files() {
		err = errors.Join(err, set.Save(filepath.Join(s.dir, name)))
	}
	return err
}
