package ociimage

import (
	"archive/tar"
	"bufio"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"

	"github.com/wisp-registry/wisp/internal/base/spool"
)

const maxArchiveMemberCount = 1 << 16

// archive is an fs.FS that reads the regular files of a tar file in place.
type archive struct {
	file    *os.File
	members map[string]archiveMember
}

type archiveMember struct {
	header *tar.Header
	offset int64
}

// openArchive indexes a tar file. A pipe or a compressed file has no random access, so it is first copied to a
// temporary file.
func openArchive(ctx context.Context, filePath string) (*archive, error) {
	file, err := os.Open(filePath)
	if err != nil {
		return nil, err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil || detectDecompressor(bufio.NewReader(io.NewSectionReader(file, 0, magicSize))) != nil {
		stream := file
		defer stream.Close()
		defer context.AfterFunc(ctx, func() { stream.Close() })()
		file, err = spool.Create(func(output io.Writer) error { return copyDecompressed(output, stream) })
		if err != nil {
			return nil, fmt.Errorf("decompress archive to a temporary file: %w", err)
		}
	}
	files := &archive{file, map[string]archiveMember{}}
	if err := readMembers(tar.NewReader(file), files.addMember); err != nil {
		file.Close()
		return nil, err
	}
	return files, nil
}

// addMember records the member whose content starts at the file's current offset.
func (a *archive) addMember(header *tar.Header) error {
	if len(a.members) >= maxArchiveMemberCount {
		return newInvalidError("archive exceeds the limit of %d members", maxArchiveMemberCount)
	}
	offset, err := a.file.Seek(0, io.SeekCurrent)
	a.members[cleanPath(header.Name)] = archiveMember{header, offset}
	return err
}

func (a *archive) Close() error { return a.file.Close() }

// Open implements fs.FS. It follows links within the archive, which `docker save` writes for repeated layers.
func (a *archive) Open(name string) (fs.File, error) {
	for range maxSymlinkCount {
		member, found := a.members[cleanPath(name)]
		if !found {
			break
		}
		switch member.header.Typeflag {
		case tar.TypeSymlink:
			name = path.Join(path.Dir(name), member.header.Linkname)
		case tar.TypeLink:
			name = member.header.Linkname
		default:
			return archiveFile{io.NewSectionReader(a.file, member.offset, member.header.Size), member.header}, nil
		}
	}
	return nil, &fs.PathError{Op: "open archive member", Path: name, Err: fs.ErrNotExist}
}

type archiveFile struct {
	io.ReadSeeker
	header *tar.Header
}

func (f archiveFile) Stat() (fs.FileInfo, error) { return f.header.FileInfo(), nil }

func (archiveFile) Close() error { return nil }
