// The command `generate`.
#include <ranges>

#include "cli/commands/command.h"
#include "cli/output.h"
#include "generator/generator.h"

namespace roundtrip {
namespace {

struct GenerateCommand {
  std::string directory;
  GraphGeneratorOptions options;
  std::optional<uint64_t> payment_count;
  std::string id_format = "integer";
  std::string file_format = "csv";

  void add_options(CLI::App& app) {
    app.add_option("DIR,-o,--output", directory, "Directory for the part files")->required();
    app.option_defaults()->always_capture_default();
    app.add_option("--seed", options.graph.seed, "The same options and seed give the same files");
    CLI::Option* payments = app.add_option(
        "--payments", payment_count,
        "Instead of a graph, write about this many payments with times, amounts and planted rings");
    const size_t first_graph_option = app.get_options().size();
    add_graph_options(app);
    const std::vector<CLI::Option*> added_options = app.get_options();
    for (CLI::Option* option : added_options | std::views::drop(first_graph_option))
      option->excludes(payments);
    app.add_option("--id-format", id_format, "The form of the account IDs")
        ->check(CLI::IsMember({"integer", "iban"}));
    app.add_option("--format", file_format, "The format of the part files")
        ->check(CLI::IsMember({"csv", "parquet"}));
    app.add_option("--first-part", options.files.first_part,
                   "With --part-stride, writes one machine's share");
    app.add_option("--part-stride", options.files.part_stride, "Write only every N-th part");
    app.add_option("--threads", options.files.thread_count, "0 uses every core");
  }

  void add_graph_options(CLI::App& app) {
    GraphModelOptions& graph = options.graph;
    app.add_option("--vertices", graph.vertex_count, "Accounts to draw from");
    app.add_option("--edges", graph.edge_count, "Transfers, without those of the hub");
    app.add_option("--exponent", graph.exponent, "Of the degree distribution; above 2");
    app.add_option("--correlation", graph.correlation,
                   "From 0 to 1: how far large senders are large receivers");
    app.add_option("--reciprocity", graph.reciprocity,
                   "From 0 to 1: the share of transfers that are returned");
    app.add_option("--hub-out-degree", graph.hub_out_degree, "Transfers from one further account");
    app.add_option("--hub-in-degree", graph.hub_in_degree, "Transfers to that account");
    app.add_option("--communities", graph.community_count,
                   "Groups of accounts that transfer mostly among themselves");
    app.add_option("--mixing", graph.mixing,
                   "From 0 to 1: the share of transfers that ignore the communities");
    app.add_option("--community-skew", graph.community_skew,
                   "Zipf exponent of the communities' sizes; 0 makes them equal");
    app.add_option("--largest-community", graph.largest_community_share,
                   "From 0 to 1: the first community's share of the accounts; 0 follows the skew");
    app.add_option("--density-ratio", graph.density_ratio,
                   "The factor by which the communities' mean degrees may differ");
    app.add_option("--parts", options.part_count, "Number of files");
  }

  ExitCode run(const Invocation& invocation) {
    options.files.id_format = id_format == "iban" ? GeneratedIdFormat::kIban : GeneratedIdFormat::kInteger;
    options.files.file_format =
        file_format == "parquet" ? GeneratedFileFormat::kParquet : GeneratedFileFormat::kCsv;
    const GeneratorSummary summary =
        payment_count ? generate_payments({options.graph.seed, *payment_count, options.files}, directory)
                      : generate_graph(options, directory);
    print_message("Wrote {} transfers ({}) in {} files to {}", format_count(summary.row_count),
                  format_size(summary.file_bytes), summary.file_count, directory);
    if (invocation.json) {
      write_json({{"file_count", summary.file_count},
                  {"row_count", summary.row_count},
                  {"file_bytes", summary.file_bytes},
                  {"planted_rings", summary.planted_rings}});
    }
    return ExitCode::kSuccess;
  }
};

}  // namespace

void add_generate_command(CLI::App& app, Invocation& invocation) {
  add_command<GenerateCommand>(app, invocation, "generate",
                               "Write a seeded power-law graph, or payments with planted rings");
}

}  // namespace roundtrip
