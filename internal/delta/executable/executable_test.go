package executable

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecodeAMD64(t *testing.T) {
	t.Parallel()
	disassembler := Disassembler{ArchitectureAMD64, 0x400000, 0x10000}
	for text, expected := range map[string]Instruction{
		"c3":                     {},                                     // ret
		"f30f1efa":               {},                                     // endbr64
		"66817c24083412":         {},                                     // cmpw $0x1234, 8(%rsp)
		"48b80102030405060708":   {},                                     // movabs
		"f6c101":                 {},                                     // test $1, %cl
		"f7d8":                   {},                                     // neg %eax
		"660f3a0fc108":           {},                                     // palignr
		"62f17c48104001":         {},                                     // vmovups 64(%rax), %zmm0
		"74fe":                   {Kind: KindShortJump, Target: 0x1000},  // je
		"0f8410000000":           {Kind: KindBranch, Target: 0x1016},     // je
		"e910000000":             {Kind: KindJump, Target: 0x1015},       // jmp
		"e8f0ffffff":             {Kind: KindCall, Target: 0xFF5},        // call
		"48c7051000000001000000": {Kind: KindData, Target: 0x101B},       // movq $1, 16(%rip)
		"c5fd6f0510000000":       {Kind: KindData, Target: 0x1018},       // vmovdqa 16(%rip), %ymm0
		"bf10204000":             {Kind: KindAbsolute, Target: 0x402010}, // mov $0x402010, %edi
	} {
		content, err := hex.DecodeString(text + "9090")
		require.NoError(t, err)
		var actual Instruction
		disassembler.Decode(&actual, content, 0, 0x1000)
		require.Equal(t, text, hex.EncodeToString(actual.Bytes[:actual.Length]))
		requireReference(t, expected, actual, 0x1000)
	}
}

func TestDecodeARM64(t *testing.T) {
	t.Parallel()
	content, err := binary.Append(nil, binary.LittleEndian, []uint32{0xB0000000, 0xF9400C00, 0xF9400C01, 0x97FFFFFD, 0x54000040, 0x36000040})
	require.NoError(t, err)
	for index, expected := range []Instruction{
		{Kind: KindPage, Target: 0x2018},       // adrp x0, 0x2000
		{Kind: KindPageOffset, Target: 0x2018}, // ldr x0, [x0, #24]
		{},                                     // ldr x1, [x0, #24]
		{Kind: KindCall, Target: 0x1000},       // bl
		{Kind: KindBranch, Target: 0x1018},     // b.eq
		{Kind: KindShortJump, Target: 0x101C},  // tbz
	} {
		var actual Instruction
		address := uint32(0x1000 + 4*index)
		(&Disassembler{Architecture: ArchitectureARM64}).Decode(&actual, content, 4*index, address)
		requireReference(t, expected, actual, address)
	}
}

func requireReference(t *testing.T, expected, actual Instruction, address uint32) {
	t.Helper()
	require.Equal(t, expected.Kind, actual.Kind, "%x", actual.Bytes)
	require.Equal(t, expected.Target, actual.Target, "%x", actual.Bytes)
	require.Equal(t, actual.Field(), actual.EncodeTarget(actual.Target, address))
	expectedHash := actual.Hash()
	actual.SetField(actual.FieldMask())
	require.Equal(t, expectedHash, actual.Hash(), "the hash depends on the field of %x", actual.Bytes)
}

func TestTablesOfRealLinkersAreDerived(t *testing.T) {
	t.Parallel()
	for path, kind := range map[string]int{"../testdata/amd64.base": FrameIndex, "../testdata/arm64.base": FrameIndex, os.Args[0]: GoFunctionIndex} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotZero(t, ParseLayout(content).Derivations[kind].Size, path)
	}
}

// buildGoTable returns a pclntab with one function that has one pcdata and two funcdata entries.
func buildGoTable() []byte {
	words := []uint32{2: 1, 8: 72, 10: 76, 12: 80, 14: 84, 16: 88, 23: 12, 24: 32, 32: 1, 35: 2 << 24, 39: 0}
	table, _ := binary.Append(nil, binary.LittleEndian, words)
	return table
}

// The labels are part of the delta format, and no golden stream contains a Go executable.
func TestGoFunctionLabels(t *testing.T) {
	t.Parallel()
	parser := structureParser{data: buildGoTable(), labelBudget: MaxLabelBytes}
	labels := parser.parseRegion(section{name: ".gopclntab", end: uint32(len(parser.data))}).Labels
	var actual []Label
	for offset := 72; offset < len(labels); offset += 4 {
		actual = append(actual, labels[offset])
	}
	require.Equal(t, []Label{0, 5, 0, 0, 6, 7, 0, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 27, 28, LabelWord}, actual)
	require.Equal(t, []uint32{72, 76, 80, 84, 88, 160}, parser.Origins)
}

func FuzzParse(f *testing.F) {
	content, err := os.ReadFile("../testdata/arm64.base")
	require.NoError(f, err)
	sample := structureParser{data: content, sections: parseSections(content)}
	for _, seed := range [][]byte{content, content[:1024], buildGoTable(), sample.findSection(".debug_info")[:1024], sample.findSection(".eh_frame")} {
		f.Add(seed, sample.findSection(".debug_abbrev"))
	}
	f.Fuzz(func(t *testing.T, data, abbreviations []byte) {
		layout := ParseLayout(data)
		require.True(t, CheckDerivations(layout.Derivations, len(data)))
		require.Len(t, layout.Normalize(data), len(data))
		parser := structureParser{data: append(data[:len(data):len(data)], abbreviations...), labelBudget: MaxLabelBytes, limits: streamLimits}
		parser.sections = []section{{name: ".debug_abbrev", start: uint32(len(data)), end: uint32(len(parser.data))}}
		for _, name := range []string{".gopclntab", ".debug_info", ".eh_frame"} {
			require.Len(t, parser.parseRegion(section{name: name, end: uint32(len(data))}).Labels, len(data))
		}
		for kind := range DerivationCount {
			require.Len(t, Derivation{Size: uint32(len(abbreviations))}.BuildTable(kind, data), len(abbreviations))
		}
	})
}

func TestSkipPlainInstructionsAgreesWithDecode(t *testing.T) {
	t.Parallel()
	code := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(code)
	for _, absoluteSize := range []uint32{0, 1 << 31} {
		disassembler, skippedSize := Disassembler{Architecture: ArchitectureAMD64, AbsoluteSize: absoluteSize}, 0
		for offset := 0; offset < len(code); offset++ {
			var instruction Instruction
			end := disassembler.SkipPlainInstructions(code, offset, len(code))
			for skippedSize += end - offset; offset < end && instruction.Kind == KindNone; offset += int(instruction.Length) {
				disassembler.Decode(&instruction, code, offset, 0)
			}
			require.True(t, offset == end && instruction.Kind == KindNone, "instruction %x", instruction.Bytes)
		}
		require.Greater(t, skippedSize, len(code)/4)
	}
}
