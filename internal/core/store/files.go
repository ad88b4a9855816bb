package store

import (
	"cmp"
	"fmt"
)

// Files are append-only files on the disk of a Log, which its syncs cover. Package shelf gives them their meaning.
//
// A crash leaves them all as they were at one moment, which is no earlier than the start of the last sync that succeeded.
type Files interface {
	// OpenFiles must follow Replay, and come before the other methods. The secret stays the same while the files
	// last, and nobody else knows it. Damaged says that something which was synced is gone.
	OpenFiles() (lengths map[string]int64, secret []byte, damaged bool, err error)
	// AppendFile copies all of the bytes or none, and makes the file if there is none.
	AppendFile(name string, bytes []byte) error
	// ReadFile reads what was appended, synced or not. It checks nothing. An error fails the Disk, so first wait out any that may pass.
	ReadFile(name string, offset int64, into []byte) error
	// RemoveFile ends a file.
	RemoveFile(name string)
}

// Files returns the files beside the log. Appending to them asks for no sync, until MoveMark is called or the disk is Behind.
func (d *Disk) Files() Files { return countedFiles{d.log, d} }

// MoveMark has what was appended to the Files count as a record does.
func (d *Disk) MoveMark() { d.appended++ }

type countedFiles struct {
	Files
	disk *Disk
}

func (f countedFiles) AppendFile(name string, bytes []byte) error {
	if f.disk.err != nil {
		return f.disk.err
	}
	if err := f.Files.AppendFile(name, bytes); err != nil {
		return err
	}
	f.disk.waitingBytes += len(bytes)
	if f.disk.Behind() {
		f.disk.MoveMark()
	}
	return nil
}

// ReadFile takes an error for no damage, since the bytes may all be there. Nothing more is written, so the next start finds them as they were.
func (f countedFiles) ReadFile(name string, offset int64, into []byte) error {
	err := f.Files.ReadFile(name, offset, into)
	if err != nil {
		f.disk.err = cmp.Or(f.disk.err, fmt.Errorf("a shelf cannot be read; mend that file's owner, or the disk, then restart: %w", err))
	}
	return err
}
