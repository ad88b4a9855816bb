//go:build !linux

package priority

import "errors"

func raiser() func(raised bool) error { return func(bool) error { return errors.ErrUnsupported } }
