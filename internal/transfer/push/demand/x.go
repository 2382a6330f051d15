package demand
import ("os";"strconv")
func K(n string, d int) int { if v,err:=strconv.Atoi(os.Getenv(n));err==nil{return v}; return d }
