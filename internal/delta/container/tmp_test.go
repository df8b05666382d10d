package container
import ("testing";"time";"bytes";"github.com/klauspost/compress/zstd";"github.com/wisp-registry/wisp/internal/delta/archivetest")
func TestTmp(t *testing.T){
 for _,stream:=range []bool{false,true}{
 w,_:=zstd.NewWriter(nil,zstd.WithEncoderConcurrency(1))
 b:=func(text []byte)(o []byte){ for i:=0;i<2000;i++{ p:=text[i*300:i*300+300]; if !stream {o=w.EncodeAll(p,o);continue}; var x bytes.Buffer; w.Reset(&x);w.Write(p);w.Flush();w.Close();o=append(o,x.Bytes()...)};return}
 x,y:=b(archivetest.GenerateText(1,600000)),b(archivetest.GenerateText(2,600000))
 s:=time.Now(); e,err:=Expand(newInput(x),newInput(y),testMaxSize); t.Log(len(y),time.Since(s),err,e!=nil)
 if e!=nil {s=time.Now(); requireDecodes(t,e,newInput(x),y); t.Log(time.Since(s),e.DecodeTime,len(e.Record))}
}}
