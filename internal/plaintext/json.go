package plaintext

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
)

// Unmarshal reads a saved JSON file. An error of syntax names its line.
func Unmarshal(saved []byte, into any) error {
	text := Decode(saved)
	err := json.Unmarshal(text, into)
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: %w", 1+bytes.Count(text[:max(syntax.Offset-1, 0)], []byte("\n")), err)
	}
	return err
}
