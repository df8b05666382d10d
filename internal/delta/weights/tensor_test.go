package weights

import (
	"archive/zip"
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

func appendMessage(output []byte, number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(output, number, protowire.BytesType), content)
}

func appendVarint(output []byte, number protowire.Number, value int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(output, number, protowire.VarintType), uint64(value))
}

// buildONNX stores float32 tensors.
func buildONNX(tensors ...testTensor) []byte {
	graph := appendMessage(nil, 1, []byte("a node of the graph"))
	for _, tensor := range tensors {
		fields := appendVarint(appendVarint(appendVarint(nil, 1, tensor.rowCount), 1, len(tensor.numbers)/tensor.rowCount), 2, 1)
		graph = appendMessage(graph, 5, appendMessage(appendMessage(fields, 8, []byte(tensor.name)), 9, packNumbers(formatFloat32, tensor.numbers)))
	}
	return appendMessage(appendVarint(nil, 1, 9), 7, graph)
}

// buildCheckpoint stores float32 tensors, without their names and shapes, as PyTorch does.
func buildCheckpoint(t testing.TB, tensors ...testTensor) []byte {
	var output bytes.Buffer
	archive := zip.NewWriter(&output)
	for index, tensor := range tensors {
		member, err := archive.CreateHeader(&zip.FileHeader{Name: fmt.Sprintf("model/data/%d", index)})
		require.NoError(t, err)
		_, err = member.Write(packNumbers(formatFloat32, tensor.numbers))
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	return output.Bytes()
}

func buildNpy(tensor testTensor) []byte {
	header := fmt.Sprintf("{'descr': '<f4', 'fortran_order': False, 'shape': (%d, %d), }", tensor.rowCount, len(tensor.numbers)/tensor.rowCount)
	return slices.Concat(npyMagic, fmt.Appendf([]byte{118, 0}, "%-117s\n", header), packNumbers(formatFloat32, tensor.numbers))
}

func generateLayers(typeName string) (layers []testTensor) {
	for index := range 6 {
		layers = append(layers, testTensor{fmt.Sprint("layer", index), typeName, 16, generateNumbers(uint64(index), 16*256, 0.02)})
	}
	return layers
}

func TestTensorsOfEachFileFormatAreListed(t *testing.T) {
	t.Parallel()
	layers := generateLayers("F32")
	for name, testCase := range map[string]struct {
		file    []byte
		count   int
		rowSize int64
	}{
		"safetensors": {buildSafetensors(layers...), 6, 1024},
		"onnx":        {buildONNX(layers...), 6, 1024},
		"checkpoint":  {buildCheckpoint(t, layers...), 6, 0},
		"npy":         {buildNpy(layers[0]), 1, 1024},
	} {
		tensors := ListTensors(bytes.NewReader(testCase.file), int64(len(testCase.file)))
		require.Len(t, tensors, testCase.count, name)
		for index, tensor := range tensors {
			require.Equal(t, packNumbers(formatFloat32, layers[index].numbers), testCase.file[tensor.Start:tensor.End], name)
			require.Equal(t, testCase.rowSize, tensor.RowSize, name)
		}
	}
}

func readTestModel(file []byte) *Model { return ReadModel(bytes.NewReader(file), int64(len(file))) }

func TestRoundedCopyIsMatchedAcrossFormatsAndOrders(t *testing.T) {
	t.Parallel()
	layers := generateLayers("F16")
	base := buildCheckpoint(t, layers...)
	slices.Reverse(layers)
	target := buildSafetensors(layers...)
	pair := MatchModels(readTestModel(base), readTestModel(target))
	require.Greater(t, pair.EstimateGain(), 10.0)
	require.Zero(t, MatchModels(readTestModel(generateTensor(formatFloat32, 99, len(base)/4, 0)), readTestModel(target)).EstimateGain())

	parts := pair.Split(16<<10, 20<<10, 100)
	require.Len(t, parts, 3)
	for _, part := range parts {
		var window []byte
		for _, next := range pair.ListBaseRanges(part) {
			window = append(window, base[next.Start:next.End]...)
		}
		payload, err := Encode(t.Context(), window, target[part.Start:part.End], pair.target.tensors, part.Start)
		require.NoError(t, err)
		require.Less(t, len(payload), 500)
	}
}

func FuzzMatchModels(f *testing.F) {
	layer := testTensor{"layer", "F32", 4, generateNumbers(1, 64, 0.02)}
	for _, file := range [][]byte{buildSafetensors(layer), buildONNX(layer), buildCheckpoint(f, layer), buildNpy(layer)} {
		f.Add(buildSafetensors(layer), file)
	}
	f.Fuzz(func(t *testing.T, base, target []byte) {
		pair, position := MatchModels(readTestModel(base), readTestModel(target)), int64(0)
		require.GreaterOrEqual(t, pair.EstimateGain(), 0.0)
		for _, part := range pair.Split(64, 256, 4) {
			require.True(t, part.Start == position && part.End > position && part.End-position <= 256)
			position = part.End
			for _, next := range pair.ListBaseRanges(part) {
				require.True(t, next.Start >= 0 && next.Start <= next.End && next.End <= int64(len(base)))
			}
		}
		require.EqualValues(t, len(target), position)
		requireRoundTrip(t, base, target)
	})
}
