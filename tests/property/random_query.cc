#include "property/random_query.h"

#include <fmt/format.h>

#include "property/random_tables.h"
#include "property/random_traffic.h"
#include "query/compile.h"

namespace needlepoint::property {
namespace {

using query::Column;
using Names = std::vector<std::string>;

std::string Listed(const Names& names) { return fmt::format("{}", fmt::join(names, ", ")); }

// The column that an item such as "net = prefix(ip.dst, 24)" makes.
std::string NameOf(const std::string& item) { return item.substr(0, item.find(' ')); }

// `shape` decides what a query computes, and `tuning` only its scope and thresholds. Columns of
// bytes have names that start with b, so that their thresholds can be larger.
class Writer {
 public:
  Writer(uint64_t shape, uint64_t tuning)
      : dice_(shape),
        unusual_(Mix(shape) % 10 == 0),
        looks_up_(Mix(shape) % 7 == 5),
        tuning_(tuning),
        ip_(dice_.Pick({"ip", "ip", "ip", "ipv6", "net"})) {}

  std::string Query(const std::string& name) {
    if (dice_.Percent(12)) return fmt::format("query {} = {};", name, Stock());
    const std::string scope = dice_.Percent(50) ? fmt::format(" | filter {}", ScopeTest()) : "";
    inbound_ = Let("packets" + scope);
    std::string output = looks_up_           ? LookedUp()
                         : unusual_          ? Unusual()
                         : dice_.Percent(12) ? Unreduced()
                         : dice_.Percent(12) ? TwoLevels(Keys())
                                             : Reduced(Keys());
    for (int64_t steps = dice_.Magnitude(3); steps > 0; --steps) output += Later(output);
    return fmt::format("{}query {} {{\n{}  {}\n}}", tables_, name, lets_, output);
  }

 private:
  std::string Stock() {
    const std::string path = dice_.Pick(query::StockSources()).path;
    if (path.ends_with("silent_port.npq")) {
      return fmt::format(R"(silent_port({{"s0", "s1", "nowhere"}}, {{0, 1, 7}}, {}))",
                         tuning_.Magnitude(30));
    }
    return fmt::format("{}{}({}, {})", std::filesystem::path(path).stem().string(),
                       ip_ == "ipv6" ? "_v6" : "", Scope(), tuning_.Magnitude(30));
  }

  std::string Let(const std::string& pipeline) {
    std::string name = Fresh("t");
    lets_ += fmt::format("  let {} = {};\n", name, pipeline);
    return name;
  }

  std::string Fresh(std::string_view stem) { return fmt::format("{}{}", stem, names_++); }

  std::vector<Column> ColumnsOf(const std::string& pipeline) const {
    const auto queries =
        query::CompileAllStored({{"partial", tables_ + "query q {" + lets_ + pipeline + "}"}});
    if (!queries.ok()) fmt::print(stderr, "{}\n", queries.status().ToString());
    NP_CHECK(queries.ok());
    return queries->front().steps.back().columns;
  }

  template <typename Keep>
  Names NamesOf(const std::string& pipeline, Keep keep) const {
    Names names;
    for (const Column& column : ColumnsOf(pipeline)) {
      if (keep(column)) names.push_back(column.name);
    }
    return names;
  }

  Names Some(const Names& names) {
    Names some;
    std::ranges::copy_if(names, std::back_inserter(some),
                         [&](const std::string&) { return dice_.Percent(60); });
    return some;
  }

  std::string Src() const { return ip_ + ".src"; }
  std::string Dst() const { return ip_ + ".dst"; }

  // Prefixes of the busiest hosts, so that scopes often nest.
  std::string Scope() {
    Names prefixes;
    for (int64_t n = tuning_.Magnitude(2); n >= 0; --n) {
      const bool v6 = ip_ == "ipv6" || (ip_ == "net" && tuning_.Percent(50));
      const int length = v6 ? tuning_.Pick({0, 31, 32, 32, 40, 48, 128})
                            : tuning_.Pick({0, 1, 8, 8, 15, 16, 23, 24, 32});
      prefixes.push_back(FormatPrefix(Host(tuning_.Magnitude(40), v6).Truncated(length)));
    }
    return "{" + Listed(prefixes) + "}";
  }

  std::string ScopeTest() {
    const std::string address = dice_.Percent(85) ? Dst() : Src();
    return fmt::format("{} in {}", address, Scope());
  }

  std::string HeaderTest() {
    if (dice_.Percent(10)) return ScopeTest();
    if (dice_.Percent(15)) {
      const char* field = dice_.Pick({"net.len", "ip.ttl", "tcp.len", "udp.length", "tcp.dstport",
                                      "in_port", "vlan.id", "tcp.flags & 0x13", "frame.len",
                                      "frame.len / 64", "ip.ttl % 4", "tcp.flags / 8 & 3"});
      const char* comparison = dice_.Pick({"==", "!=", "<", "<=", ">", ">="});
      const int64_t number = dice_.Pick<int64_t>({-1, 0, 1, 2, 53, 64, 100, 65'535, 1L << 32});
      return dice_.Percent(80) ? fmt::format("{} {} {}", field, comparison, number)
                               : fmt::format("{} {} {}", number, comparison, field);
    }
    return dice_.Pick({"tcp.flags & 0x12 == 0x02",
                       "tcp.flags & 0x12 == 0x02",
                       "tcp.flags & 0x05 != 0",
                       "tcp.flags & 0x10",
                       "tcp.flags.syn == 1",
                       "tcp.flags.ack",
                       "tcp.len > 0",
                       "tcp.dstport in {22, 80, 443}",
                       "udp.srcport == 53",
                       "udp.dstport != 53",
                       "net.proto == 6",
                       "ip.proto == 17",
                       "ipv6.nxt != 6",
                       "net.fragment == 0",
                       "icmp.type == 8",
                       "icmpv6.type > 0",
                       "dns.flags.response == 0",
                       "switch != \"s0\"",
                       "site == \"west\"",
                       "switch in {\"s1\", \"nowhere\"}"});
  }

  // What a switch's tables cannot decide.
  std::string HardTest() {
    return dice_.Pick({"payload contains \"wget\"", "len(payload) > 2", "len(dns.qry.name) >= 8",
                       "dns.qry.type == 1", "dns.a in 10.0.0.2/31", "net.len % 3 == 0",
                       "tcp.srcport < tcp.dstport", "net.src == net.dst", "100 / tcp.len < 30",
                       "net.len - tcp.len > 40", "net.src in prefix(net.dst, 16, 40)",
                       "suffix(lower(dns.qry.name), 1) == \"example\"", "switch contains \"1\""});
  }

  std::string PacketTest() {
    if (dice_.Percent(65)) return dice_.Percent(92) ? HeaderTest() : HardTest();
    const std::string first = PacketTest();
    if (dice_.Percent(25)) return fmt::format("not ({})", first);
    const std::string second = PacketTest();
    return fmt::format("({}) {} ({})", first, dice_.Pick({"and", "or"}), second);
  }

  std::string Filtered() {
    const std::string source = dice_.Percent(92) ? inbound_ : "packets";
    return dice_.Percent(30) ? source : fmt::format("{} | filter {}", source, PacketTest());
  }

  std::string Key() {
    if (dice_.Percent(55)) return dice_.Percent(75) ? Dst() : Src();
    if (dice_.Percent(35)) {
      const std::string address = dice_.Percent(75) ? Dst() : Src();
      return fmt::format("net = prefix({}, {})", address,
                         dice_.Pick({"24, 48", "24, 48", "16, 40", "8, 32", "31, 127", "0, 0"}));
    }
    if (dice_.Percent(80)) {
      return dice_.Pick({"tcp.dstport", "tcp.srcport", "udp.srcport", "net.proto", "ip.ttl",
                         "switch", "site", "in_port", "vlan.id", "flags = tcp.flags & 0x12",
                         "bucket = frame.len / 32", "lane = tcp.srcport % 4"});
    }
    return dice_.Pick({"dns.qry.name", "zone = suffix(dns.qry.name, 2)", "dns.a", "payload",
                       "size = net.len / 100", "high = tcp.dstport > 1023", "one = 1"});
  }

  // `keys` with up to `more` others.
  Names With(Names keys, int64_t more) {
    for (; more > 0; --more) {
      std::string key = Key();
      if (std::ranges::count(keys, NameOf(key), NameOf) == 0) keys.push_back(std::move(key));
    }
    return keys;
  }

  Names Keys() {
    const Names origin = dice_.Percent(12) ? Names{dice_.Pick({"switch", "site"})} : Names{};
    return With(origin, dice_.Pick({0, 1, 1, 1, 1, 1, 1, 2, 2, 3}));
  }

  static std::string By(const Names& keys) { return keys.empty() ? "" : " by " + Listed(keys); }

  static Names Bare(Names keys) {
    std::ranges::transform(keys, keys.begin(), NameOf);
    return keys;
  }

  std::string PacketAggregate() {
    if (dice_.Percent(55)) return Fresh("n") + " = count()";
    const char* fold = dice_.Pick({"sum", "sum", "sum", "min", "max"});
    const char* argument =
        dice_.Percent(80)
            ? dice_.Pick({"net.len", "net.len", "frame.len", "tcp.len", "ip.ttl"})
            : dice_.Pick({"net.len - 100", "net.len * 8", "-tcp.len", "len(payload)",
                          "tcp.flags.syn - tcp.flags.fin", "tcp.flags & 2", "3", "frame.len / 16"});
    return fmt::format("{} = {}({})", Fresh("b"), fold, argument);
  }

  // Packets reduced by `keys`.
  std::string Counted(const Names& keys) { return Counted(keys, Filtered()); }

  std::string Counted(const Names& keys, const std::string& source) {
    if (dice_.Percent(30)) {
      const Names pair = With(With(keys, 1), dice_.Pick({0, 1, 2}));
      return fmt::format("{} | distinct {} | reduce {} = count(){}", source, Listed(pair),
                         Fresh("n"), By(Bare(keys)));
    }
    Names aggregates;
    for (int64_t n = dice_.Pick({1, 1, 1, 2, 3}); n > 0; --n)
      aggregates.push_back(PacketAggregate());
    return fmt::format("{} | reduce {}{}", source, Listed(aggregates), By(keys));
  }

  std::string PacketsOrBytes(const Names& keys) {
    const std::string source = Filtered();
    const std::string n = Fresh("n");
    const std::string b = Fresh("b");
    const int64_t packets = Threshold(n);
    return fmt::format(
        "{0} | reduce {1} = count(), {2} = sum({3}){4} | filter {1} > {5} or {2} > {6}", source, n,
        b, dice_.Pick({"frame.len", "net.len"}), By(keys), packets, Threshold(b));
  }

  std::string Thresholded(const Names& keys, int64_t percent) {
    if (dice_.Percent(6)) return PacketsOrBytes(keys);
    std::string pipeline = Counted(keys);
    if (!dice_.Percent(percent)) return pipeline;
    const std::string value = ColumnsOf(pipeline).back().name;
    return fmt::format("{} | filter {} > {}", pipeline, value, Threshold(value));
  }

  std::string Reduced(const Names& keys) {
    std::string pipeline = Thresholded(keys, 70);
    for (int64_t joins = keys.empty() ? 0 : dice_.Pick({0, 0, 0, 1, 1, 2}); joins > 0; --joins) {
      Names on = dice_.Percent(80) ? keys : Names{dice_.Pick(keys)};
      if (dice_.Percent(20) && on == Names{Dst()}) on = {Dst() + " = " + Src()};
      pipeline += JoinWith(Let(Thresholded(on, 30)), Bare(on));
      if (dice_.Percent(60)) pipeline += ValueFilter(pipeline);
    }
    return pipeline;
  }

  // Packets reduced by more keys first.
  std::string TwoLevels(const Names& keys) {
    std::string pipeline = Counted(With(keys, 2));
    const Names numbers = Numbers(pipeline);
    Names aggregates;
    for (int64_t n = dice_.Pick({1, 1, 2, 3}); n > 0; --n) {
      const char* fold = dice_.Pick({"count", "sum", "sum", "min", "max"});
      const std::string argument = dice_.Percent(80) ? dice_.Pick(numbers) : Formula(numbers);
      aggregates.push_back(
          fmt::format("{} = {}({})", Fresh("n"), fold, *fold == 'c' ? "" : argument));
    }
    pipeline += fmt::format(" | reduce {}{}", Listed(aggregates), By(Bare(keys)));
    if (dice_.Percent(30)) return pipeline;
    return fmt::format("{} | filter {} > {}", pipeline, NameOf(dice_.Pick(aggregates)),
                       Threshold("n"));
  }

  std::string JoinWith(const std::string& right, const Names& on) {
    const char* kind = dice_.Pick({"join", "left join", "anti join"});
    return fmt::format(" | {} {} on {}", kind,
                       dice_.Percent(25) ? "previous(" + right + ")" : right, Listed(on));
  }

  // Outputs that are not simply reduced packets.
  std::string Unreduced() {
    std::string pipeline = Filtered();
    if (dice_.Percent(30)) pipeline += JoinWith(Let(Thresholded({Dst()}, 80)), {Dst()});
    if (dice_.Percent(10)) return pipeline;
    const Names keys = With({}, dice_.Between(1, 3));
    if (dice_.Percent(30)) return pipeline + " | reduce " + PacketAggregate() + By(keys);
    return fmt::format("{} | {} {}", pipeline, dice_.Pick({"map", "distinct"}), Listed(keys));
  }

  std::string TableBy(TableKey key) {
    const RandomTable& table = PickTable(key, tuning_);
    tables_ += table.declaration;
    return table.name;
  }

  std::string Lookup(TableKey key, const Names& on) {
    const char* kind = dice_.Percent(70) ? "lookup" : "left lookup";
    return fmt::format(" | {} {} on {}", kind, TableBy(key), Listed(Bare(on)));
  }

  std::string OverLimit(const std::string& value) {
    const char* form =
        dice_.Pick({"{0} > {1}_limit", "{0} > {1}_limit", "{0} > {1}_limit", "{0} > {1}_limit pps",
                    "2 * {0} >= {1}_limit and {0} > 9 bps", "{0} < {1}_limit"});
    return " | filter " + fmt::format(fmt::runtime(form), value, value.front());
  }

  // A table is used after a `reduce`, before one, or as a set.
  std::string LookedUp() {
    const TableKey key =
        dice_.Percent(75) ? TableKey::kPrefix : static_cast<TableKey>(dice_.Between(1, 3));
    Names on = {dice_.Percent(80) ? Dst() : Src()};
    if (key == TableKey::kSwitchAndPort) on = {"switch", "in_port"};
    if (key == TableKey::kPrefixAndProtocol) on.emplace_back("net.proto");
    if (key == TableKey::kNumber) on = {dice_.Pick({"tcp.dstport", "net.proto"})};
    const int64_t use = dice_.Below(10);
    if (use < 2) {
      const char* negation = dice_.Pick({"", "not "});
      const std::string address = dice_.Percent(70) ? Dst() : Src();
      inbound_ = Let(fmt::format("{} | filter {}{} in {}", inbound_, negation, address,
                                 TableBy(TableKey::kPrefix)));
      return Reduced(Keys());
    }
    if (use < 5) {
      inbound_ = Let(inbound_ + Lookup(key, on));
      if (dice_.Percent(20)) return Unreduced();
      if (dice_.Percent(30))
        return inbound_ + " | reduce b = sum(n_limit), n = count()" + By(Keys());
      Names keys = dice_.Percent(50) ? on : Keys();
      keys.insert(keys.end(), {"owner", "n_limit", "b_limit"});
      const std::string counted = Counted(keys, inbound_);
      return dice_.Percent(70) ? counted + OverLimit(ColumnsOf(counted).back().name) : counted;
    }
    if (key == TableKey::kPrefix && dice_.Percent(15)) on = {"net = prefix(" + Dst() + ", 24, 48)"};
    const Names keys = With(on, dice_.Pick({0, 0, 1}));
    const std::string counted = dice_.Percent(75) ? Counted(keys) : Reduced(keys);
    const std::string value = ColumnsOf(counted).back().name;
    const std::string rows =
        counted + Lookup(key, key == TableKey::kNumber && dice_.Percent(50) ? Names{value} : on);
    return dice_.Percent(85) ? rows + OverLimit(value) : rows;
  }

  // Steps in an order that people seldom write.
  std::string Unusual() {
    const std::string source = Filtered();
    const Names keys = With({}, dice_.Between(1, 2));
    const std::string by = By(Bare(keys));
    switch (dice_.Below(8)) {
      case 0:  // Packets of the window before.
        inbound_ = Let("previous(" + Let(source) + ")");
        return Reduced(keys);
      case 1:  // Renamed columns.
        return fmt::format("{} | map {}, b = net.len | filter b > 60 | reduce bytes = sum(b){}",
                           source, Listed(keys), by);
      case 2:  // A filter between `distinct` and its count.
        return fmt::format("{} | distinct {}, b = net.len | filter b > 60 | reduce n = count(){}",
                           source, Listed(keys), by);
      case 3:  // Sums over distinct rows.
        return fmt::format("{} | distinct {}, b = ip.ttl | reduce n = count(), bytes = sum(b){}",
                           source, Listed(keys), by);
      case 4:
        return fmt::format("{} | map {}, b = net.len | top 5 by b", source, Listed(keys));
      case 5: {  // A bag on the right of a join.
        const std::string bag = Let(source + " | map " + Listed(keys));
        const std::string left = Thresholded(keys, 90);
        return left + JoinWith(bag, Bare(keys));
      }
      case 6: {  // Listed rows, on either side of a join.
        const std::string listed = Let(R"(rows(site = {"west", "east"}, in_port = {0, 1, 9}))");
        const std::string counted = Thresholded({"site", "in_port"}, 50);
        return dice_.Percent(50) ? listed + JoinWith(Let(counted), {"site", "in_port"})
                                 : counted + JoinWith(listed, {"in_port", "site"});
      }
      default: {  // One aggregate, read with two thresholds.
        const std::string counted = Let(source + " | reduce n = count()" + By(keys));
        const std::string low =
            Let(fmt::format("{} | filter n {} {} | map {}", counted, dice_.Pick({">", "<"}),
                            Threshold("n"), Listed(Bare(keys))));
        const std::string high = fmt::format("{} | filter n > {}", counted, Threshold("n"));
        return high + JoinWith(low, Bare(keys));
      }
    }
  }

  int64_t Threshold(const std::string& column) {
    return column.starts_with('b') ? 20 * tuning_.Magnitude(300) : tuning_.Magnitude(60);
  }

  Names Numbers(const std::string& pipeline) {
    const bool only_values = dice_.Percent(85);
    return NamesOf(pipeline, [&](const Column& column) {
      return column.type == Type::kNumber && (column.is_value || !only_values);
    });
  }

  std::string Formula(const Names& numbers) {
    const std::string a = dice_.Pick(numbers);
    const std::string b = dice_.Pick(numbers);
    return fmt::format(fmt::runtime(dice_.Pick(
                           {"{0}", "{0}", "{0}", "{0} - {1}", "{0} - 2 * {1}", "{0} + {1}",
                            "{0} / {1}", "100 * {0} / ({1} - 1)", "{0} * {1}", "{0} % 5", "{0} & 6",
                            "-{0}", "({0} > {1})", "{0} / -3", "{0} * 0x1000000000000000"})),
                       a, b);
  }

  std::string ValueTest(const Names& numbers) {
    const std::string left = Formula(numbers);
    const int64_t threshold = Threshold(left);
    if (dice_.Percent(5)) return fmt::format("{} in {{1, 2, {}}}", left, threshold);
    const std::string right = dice_.Percent(70) ? std::to_string(threshold) : Formula(numbers);
    std::string test = fmt::format("{} {} {}", left,
                                   dice_.Pick({">", ">", ">", ">=", "<", "<=", "==", "!="}), right);
    if (dice_.Percent(75)) return test;
    const std::string other = ValueTest(numbers);
    return fmt::format("{} {} ({})", test, dice_.Pick({"and", "or", "and not", "or not"}), other);
  }

  std::string ValueFilter(const std::string& pipeline) {
    const Names numbers = Numbers(pipeline);
    return numbers.empty() ? "" : " | filter " + ValueTest(numbers);
  }

  // Groups rows again, by some of their columns and perhaps by a prefix.
  std::string Regroup(const std::string& pipeline, const Names& numbers, const Names& addresses) {
    const bool by_values = dice_.Percent(15);
    Names keys = Some(NamesOf(pipeline, [&](const Column& c) { return by_values || !c.is_value; }));
    if (!addresses.empty() && dice_.Percent(50)) {
      const std::string address = dice_.Pick(addresses);
      std::erase(keys, address);
      keys.push_back(fmt::format("{} = prefix({}, 16, 40)", Fresh("p"), address));
    }
    if (!keys.empty() && dice_.Percent(20)) return " | distinct " + Listed(keys);
    if (numbers.empty() || dice_.Percent(40)) {
      return fmt::format(" | reduce {} = count(){}", Fresh("n"), By(keys));
    }
    const std::string argument = Formula(numbers);
    return fmt::format(" | reduce {} = {}({}){}", Fresh("b"), dice_.Pick({"sum", "min", "max"}),
                       argument, By(keys));
  }

  // Joins rows with their own past.
  std::string CompareWithPast(const std::string& pipeline, const Names& numbers) {
    const Names keys = NamesOf(pipeline, [](const Column& column) { return !column.is_value; });
    if (keys.empty()) return "";
    std::string past = "previous(" + Let(pipeline) + ") | distinct " + Listed(keys);
    if (!numbers.empty()) past += fmt::format(", {} = {}", Fresh("n"), dice_.Pick(numbers));
    if (dice_.Percent(70)) past.replace(past.find("distinct"), 8, "map");
    return JoinWith(Let(past), keys);
  }

  // One more step for any rows.
  std::string Later(const std::string& pipeline) {
    const Names all = NamesOf(pipeline, [](const Column&) { return true; });
    if (all.size() > 20) return "";
    const Names numbers = Numbers(pipeline);
    const Names addresses = NamesOf(pipeline, [](const Column& column) {
      return column.type == Type::kAddress || column.type == Type::kPrefix;
    });
    const int64_t kind = dice_.Below(12);
    if (kind < 3) return ValueFilter(pipeline);
    if (kind < 5) return Regroup(pipeline, numbers, addresses);
    if (kind < 6) return CompareWithPast(pipeline, numbers);
    if (kind < 7 && !addresses.empty()) {
      const std::string address = dice_.Pick(addresses);
      return fmt::format(" | filter {}{} in {}", dice_.Pick({"", "not "}), address, Scope());
    }
    if (kind < 9 && !numbers.empty()) {
      return fmt::format(" | top {} by {}", 1 + tuning_.Magnitude(10), dice_.Pick(numbers));
    }
    Names items = dice_.Percent(60) ? NamesOf(pipeline, [](const Column& c) { return !c.is_value; })
                                    : Some(all);
    if (!numbers.empty() && dice_.Percent(50)) {
      const std::string formula = Formula(numbers);
      items.push_back(Fresh("n") + " = " + formula);
    }
    return items.empty() ? "" : " | map " + Listed(items);
  }

  Dice dice_;
  bool unusual_;
  bool looks_up_;
  Dice tuning_;
  std::string ip_;  // What address fields start with.
  std::string inbound_;
  std::string tables_;  // Their declarations.
  std::string lets_;
  int names_ = 0;
};

}  // namespace

std::vector<std::string> RandomQueries(int64_t count, Dice& dice) {
  std::vector<std::string> queries;
  uint64_t shape = dice.Next();
  for (int64_t i = 0; i < count; ++i) {
    if (dice.Percent(50)) shape = dice.Next();
    queries.push_back(Writer(shape, dice.Next()).Query(fmt::format("q{}", i)));
  }
  return queries;
}

}  // namespace needlepoint::property
