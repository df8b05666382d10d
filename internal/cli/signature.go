package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/publisher"
)

const publisherKeyFlag = "publisher-key"

// maxSignatureFileSize limits statements, signatures and keys. It leaves room for a bundle with a transparency log entry.
const maxSignatureFileSize = 1 << 20

func init() {
	registerGroup("signature", "Store publishers' signatures of versions", newSignatureAddCommand)
}

func newSignatureAddCommand() *cobra.Command {
	return addJSONFlag(&cobra.Command{
		Use:   "add REF STATEMENT_FILE SIGNATURE_FILE",
		Short: "Store a publisher's signature with the version of REF",
		Long: `Store a publisher's signature with the version of REF.

STATEMENT_FILE comes from the --statement flag of "wisp push" or "wisp release create".
SIGNATURE_FILE is its bundle from "cosign sign-blob", or the output of
"openssl dgst -sha256 -sign". The key must be an ECDSA key on the curve P-256.
The registry has no publisher key, so only robots verify the signature.`,
		Example: "  wisp signature add robot/app:v8 statement.json signature.json",
		Args:    cobra.ExactArgs(3),
		RunE:    runSignatureAdd,
	})
}

func runSignatureAdd(command *cobra.Command, arguments []string) error {
	reference, err := protocol.ParseReference(arguments[0])
	if err != nil {
		return err
	}
	statement, err := decodeFile(arguments[1], publisher.DecodeStatement)
	if err != nil {
		return fmt.Errorf("read the statement: %w", err)
	}
	signature, err := decodeFile(arguments[2], func(content []byte) (publisher.Signature, error) {
		return publisher.DecodeSignatureFile(content, statement)
	})
	if err != nil {
		return fmt.Errorf("read the signature: %w", err)
	}

	request := protocol.AddSignatureRequest{RequestID: protocol.GenerateRequestID(), Reference: reference, Statement: statement.Encode(), Signature: signature}
	if _, err = callRegistry(command, protocol.AddSignature, request); errors.Is(err, protocol.ErrUnknownRoute) {
		return fmt.Errorf("signatures need the current release on all nodes: %w", err)
	} else if err != nil {
		return err
	}
	return printResult(command, statement, []any{"repository", statement.Repository}, []any{"digest", statement.Version})
}

// decodeFile passes the content of a file of at most maxSignatureFileSize bytes to decode.
func decodeFile[Result any](path string, decode func([]byte) (Result, error)) (result Result, err error) {
	file, err := os.Open(path)
	if err != nil {
		return result, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxSignatureFileSize+1))
	if err != nil {
		return result, err
	}
	if len(content) > maxSignatureFileSize {
		return result, fmt.Errorf("%s exceeds the limit of %d bytes", path, maxSignatureFileSize)
	}
	if result, err = decode(content); err != nil {
		return result, fmt.Errorf("%s: %w", path, err)
	}
	return result, nil
}

// addStatementFlag gives command the flag that writeStatement reads.
func addStatementFlag(command *cobra.Command) {
	command.Flags().String("statement", "", "write the repository and the version digest to `FILE`, for \"wisp signature add\"")
}

// writeStatement does nothing without --statement. This process must have computed version.
func writeStatement(command *cobra.Command, target protocol.Reference, version object.Digest) error {
	if !command.Flags().Changed("statement") {
		return nil
	}
	statement := publisher.Statement{Repository: target.Repository, Version: version}
	if err := os.WriteFile(command.Flag("statement").Value.String(), statement.Encode(), 0o644); err != nil {
		return fmt.Errorf("%s is stored, but its statement is not: %w", target, err)
	}
	return nil
}

// loadPublisherKeys reads the files of the flag that addRobotFlags adds.
func loadPublisherKeys(command *cobra.Command) ([]publisher.Key, error) {
	// GetStringArray would omit an empty path, as from an unset variable, and so require no signature.
	return readPublisherKeys(command.Flag(publisherKeyFlag).Value.(pflag.SliceValue).GetSlice())
}

func readPublisherKeys(paths []string) (keys []publisher.Key, err error) {
	for _, path := range paths {
		fileKeys, err := decodeFile(path, publisher.DecodeKeys)
		if err != nil {
			return nil, fmt.Errorf("invalid --%s: %w", publisherKeyFlag, err)
		}
		keys = append(keys, fileKeys...)
	}
	return keys, nil
}
