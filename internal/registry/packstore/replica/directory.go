// Package replica stores pack files on a node's disk and gives other nodes access to them. It does not
// know which files should exist.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/google/uuid"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

const copyBufferSize = 256 << 10

// File identifies one replica of a pack and states its size.
type File struct {
	PackID    uuid.UUID `cbor:"1,keyasint"`
	ReplicaID uuid.UUID `cbor:"2,keyasint"`
	Size      int64     `cbor:"3,keyasint"`
}

// Name returns the file's name in a Directory.
func (f File) Name() string { return f.PackID.String() + "." + f.ReplicaID.String() + ".pack" }

// Range selects bytes of a File.
type Range struct {
	File   File  `cbor:"1,keyasint"`
	Offset int64 `cbor:"2,keyasint"`
	Length int64 `cbor:"3,keyasint"`
}

// WriteRequest describes a replica to be written.
type WriteRequest struct {
	File    File         `cbor:"1,keyasint"`
	Summary pack.Summary `cbor:"2,keyasint"`
	// MayUseReserve lets the write use half of the disk reserve, so that a collection can repack on a full disk.
	MayUseReserve bool `cbor:"3,keyasint,omitempty"`
	// IsUpdate lets it use a quarter, so that sites still get the stored versions once pushes have filled the disk.
	IsUpdate bool `cbor:"4,keyasint,omitempty"`
}

// Node is the replica storage of one registry node. Implementations are safe for concurrent use. A
// *protocol.Error is the node's refusal; after any other error, the outcome of a write is unknown.
type Node interface {
	// Ping returns nil if the node answers.
	Ping(ctx context.Context) error
	// MeasureSpace returns the current state of the node's filesystem.
	MeasureSpace(ctx context.Context) (Space, error)
	// IsResponsive is false while requests fail immediately because an earlier one timed out.
	IsResponsive() bool
	// WriteFile returns once content is verified and fsynced. A refused file is never present.
	WriteFile(ctx context.Context, request WriteRequest, content io.Reader) error
	// ReadRange returns unverified bytes, or protocol.CodeNotFound if the file is absent or too short.
	ReadRange(ctx context.Context, selected Range) ([]byte, error)
	// CheckFiles reports for each file whether it is present now, fsynced, of the stated size and not known
	// to be corrupt.
	CheckFiles(ctx context.Context, files []File) ([]bool, error)
	// CheckContent reports whether file passes CheckFiles, and the disk returns the selected content of summary now.
	CheckContent(ctx context.Context, file File, summary pack.Summary, selected Selection) (bool, error)
}

// Directory is the Node on the local disk.
type Directory struct {
	replicaDirectory   string
	temporaryDirectory string
	// activeWrites has the names of the files whose directory entries may not be synced yet.
	activeWrites sync.Map
	// pendingBytes is the total size of the files in activeWrites.
	pendingBytes atomic.Int64
	// corruptFiles has the names of the files that failed VerifyFile.
	corruptFiles sync.Map
	sizeCache    sizeCache
	// uncachedCheckCount differs from the constant only in tests.
	uncachedCheckCount int
	health             writeHealth
	hangs              hangDetector
	checks             *checkQueue
	progress           progressTable
	// chunkChecksums has the CRC-32C of the stored form of chunks that have matched their digests.
	chunkChecksums *lru.Cache[object.Digest, uint32]
}

// OpenDirectory prepares path, which no other process may be using, and discards interrupted writes. An error becomes
// its WriteFailure, because the replicas may still be readable.
func OpenDirectory(path string) *Directory {
	d := &Directory{replicaDirectory: filepath.Join(path, "replicas"), temporaryDirectory: filepath.Join(path, "temporary"), checks: newCheckQueue()}
	d.uncachedCheckCount = uncachedCheckCount
	d.chunkChecksums, _ = lru.New[object.Digest, uint32](maxChunkChecksumCount) // It fails only for a size below 1.
	d.hangs.addOverdue(0)
	_ = os.RemoveAll(d.temporaryDirectory) // A file that remains costs only its space.
	// The previous process may have stopped between a rename and its sync.
	err := errors.Join(d.createDirectories(), durable.SyncDirectory(d.replicaDirectory))
	d.health.recordWrite(err)
	return d
}

func (d *Directory) createDirectories() error {
	return errors.Join(durable.MakeDirectory(d.temporaryDirectory, 0o700), durable.MakeDirectory(d.replicaDirectory, 0o700))
}

// Ping implements Node. It does not answer while the disk hangs, so other nodes treat this one as paused.
func (d *Directory) Ping(ctx context.Context) error {
	if d.IsResponsive() {
		return nil
	}
	return cmp.Or(notify.Sleep(ctx, 2*pingTimeout), ErrDiskHung)
}

// IsResponsive implements Node.
func (d *Directory) IsResponsive() bool { return d.WatchDisk().Err() == nil }

// WriteFile implements Node.
func (d *Directory) WriteFile(_ context.Context, request WriteRequest, content io.Reader) error {
	_, err := callUnlessHung(d, func() (struct{}, error) { return struct{}{}, d.writeFile(request, content) })
	return err
}

func (d *Directory) writeFile(request WriteRequest, content io.Reader) error {
	file := request.File
	if _, isActive := d.activeWrites.LoadOrStore(file.Name(), nil); isActive {
		return protocol.Errorf(protocol.CodeConflict, "replica %s is already being written", file.Name())
	}
	defer d.activeWrites.Delete(file.Name())
	temporaryPath := filepath.Join(d.temporaryDirectory, file.Name())
	defer os.Remove(temporaryPath)
	defer d.pendingBytes.Add(-file.Size)
	err := d.checkSpace(d.pendingBytes.Add(file.Size), request)
	if err == nil {
		err = d.writeVerifiedFile(temporaryPath, request.Summary, content)
	}
	if err == nil {
		err = d.publishFile(temporaryPath, file)
	}
	if d.health.recordWrite(err); err != nil {
		return protocol.ConvertError(fmt.Errorf("write replica of pack %s: %w", file.PackID, err))
	}
	return nil
}

func (d *Directory) writeVerifiedFile(path string, summary pack.Summary, content io.Reader) error {
	endOperation := d.hangs.beginOperation(diskWriteTimeout)
	output, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	endOperation()
	if err != nil {
		return err
	}
	defer output.Close()
	if err := copyVerified(monitoredWriter{output: output, hangs: &d.hangs}, content, summary); err != nil {
		return err
	}
	defer d.hangs.beginOperation(diskWriteTimeout)()
	return output.Sync()
}

// copyVerified copies content to output, and fails with object.ErrCorrupt unless it is the pack of summary.
func copyVerified(output io.Writer, content io.Reader, summary pack.Summary) error {
	checksum, buffer := pack.NewChecksum(), make([]byte, min(max(summary.Size, 1), copyBufferSize))
	size, err := io.CopyBuffer(io.MultiWriter(output, checksum), io.LimitReader(content, summary.Size+1), buffer)
	if err != nil {
		return err
	}
	return summary.VerifyChecksum(size, checksum.Sum32())
}

func (d *Directory) publishFile(temporaryPath string, file File) error {
	defer d.hangs.beginOperation(diskWriteTimeout)()
	if err := os.Rename(temporaryPath, d.getPath(file)); err != nil {
		return err
	}
	if err := durable.SyncDirectory(d.replicaDirectory); err != nil {
		return errors.Join(err, os.Remove(d.getPath(file)))
	}
	return nil
}

// ReadRange implements Node.
func (d *Directory) ReadRange(_ context.Context, selected Range) ([]byte, error) {
	if selected.Offset < 0 || selected.Length < 0 || selected.Length > MaxRangeLength {
		return nil, protocol.Errorf(protocol.CodeInvalid, "invalid range: offset %d, length %d, length limit %d", selected.Offset, selected.Length, MaxRangeLength)
	}
	return accessDisk(d, diskReadTimeout, func() ([]byte, error) { return d.readRange(selected) })
}

func (d *Directory) readRange(selected Range) ([]byte, error) {
	input, err := os.Open(d.getPath(selected.File))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, protocol.Errorf(protocol.CodeNotFound, "replica %s is absent", selected.File.Name())
	}
	if err != nil {
		return nil, err
	}
	defer input.Close()
	content := make([]byte, selected.Length)
	if _, err = input.ReadAt(content, selected.Offset); errors.Is(err, io.EOF) {
		return nil, protocol.Errorf(protocol.CodeNotFound, "replica %s ends before offset %d", selected.File.Name(), selected.Offset+selected.Length)
	}
	return content, err
}

// CheckFiles implements Node.
func (d *Directory) CheckFiles(_ context.Context, files []File) ([]bool, error) {
	return callUnlessHung(d, func() ([]bool, error) { return d.checkFiles(files), nil })
}

func (d *Directory) checkFiles(files []File) []bool {
	isPresent := make([]bool, len(files))
	for index, file := range files {
		// The order matters: a file that is visible before its write ends has been synced after it.
		endOperation := d.hangs.beginOperation(diskReadTimeout)
		info, err := os.Stat(d.getPath(file))
		endOperation()
		_, isActive := d.activeWrites.Load(file.Name())
		_, isCorrupt := d.corruptFiles.Load(file.Name())
		isPresent[index] = err == nil && info.Size() == file.Size && !isActive && !isCorrupt
	}
	return isPresent
}

func (d *Directory) getPath(file File) string { return filepath.Join(d.replicaDirectory, file.Name()) }
