// Compares consolidations with the optimum of an integer program.
#include <Cbc_C_Interface.h>
#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "planner/consolidation.h"
#include "planner/random_fleet.h"

namespace zinnia::planner::optimum_test {
namespace {

// Outweighs any number of copies, so that the switch count is minimized first.
constexpr int kSwitchCost = 100;

struct Cost {
  int switch_count = 0;
  int copy_count = 0;
};

// The switches that must remain after the loss of any machine.
double count_required_survivors(const Fleet& fleet) {
  Load total{};
  for (const VSwitch& vswitch : fleet.vswitches) {
    total = total + vswitch.primary_load + vswitch.backup_load + vswitch.backup_load;
  }
  return std::max(3.0, std::ceil(compute_utilization(total, fleet.switches[0].capacity) /
                                 fleet.max_utilization[kFlows]));
}

using Row = std::map<int, double>;

void add_constraint(Cbc_Model* model, const Row& row, char sense, double bound) {
  std::vector<int> columns;
  std::vector<double> coefficients;
  for (const auto& [column, coefficient] : row) {
    columns.push_back(column);
    coefficients.push_back(coefficient);
  }
  Cbc_addRow(model, "", static_cast<int>(row.size()), columns.data(), coefficients.data(), sense,
             bound);
}

// Columns: whether each switch is used, then for each vswitch and switch whether the switch holds
// the primary and whether it holds a backup. Returns nullopt if no packing exists.
std::optional<Cost> solve_consolidation(const Fleet& fleet) {
  const std::unique_ptr<Cbc_Model, void (*)(Cbc_Model*)> model(Cbc_newModel(), Cbc_deleteModel);
  Cbc_setLogLevel(model.get(), 0);
  int column_count = 0;
  const auto add_column = [&](double cost) {
    Cbc_addCol(model.get(), "", 0, 1, cost, 1, 0, nullptr, nullptr);
    return column_count++;
  };
  const auto add_row = std::bind_front(add_constraint, model.get());
  std::map<std::pair<int, Resource>, Row> capacity_rows;
  const int switch_count = static_cast<int>(fleet.switches.size());
  for (int host = 0; host < switch_count; ++host) {
    add_column(kSwitchCost);
    capacity_rows[{host, kFlows}][host] = -fleet.max_utilization[kFlows];
    capacity_rows[{host, kPackets}][host] = -fleet.max_utilization[kPackets];
  }
  for (const VSwitch& vswitch : fleet.vswitches) {
    std::array<Row, 2> role_rows;
    std::map<Index, Row> machine_rows;
    for (int host = 0; host < switch_count; ++host) {
      Row usage_row{{host, -1}};
      for (const size_t role : {0, 1}) {
        const int column = add_column(std::ranges::count(vswitch.replicas, host) == 0 ? 1 : 0);
        role_rows.at(role)[column] = usage_row[column] = 1;
        machine_rows[fleet.switches[host].machine][column] = 1;
        for (const Resource resource : {kFlows, kPackets}) {
          capacity_rows[{host, resource}][column] =
              vswitch.get_load(role)[resource] / kTestCapacity;
        }
      }
      add_row(usage_row, 'L', 0);
    }
    add_row(role_rows[0], 'E', 1);
    add_row(role_rows[1], 'E', 2);
    for (const auto& [machine, row] : machine_rows) {
      add_row(row, 'L', 1);
    }
  }
  for (const auto& [key, row] : capacity_rows) {
    add_row(row, 'L', 0);
  }
  for (Index machine = 0; machine <= fleet.switches.back().machine; ++machine) {
    Row survivors;
    for (int host = 0; host < switch_count; ++host) {
      survivors[host] = fleet.switches[host].machine != machine ? 1 : 0;
    }
    add_row(survivors, 'G', count_required_survivors(fleet));
  }
  Cbc_solve(model.get());
  if (Cbc_isProvenInfeasible(model.get()) != 0) {
    return std::nullopt;
  }
  EXPECT_TRUE(Cbc_isProvenOptimal(model.get()));
  const auto objective = static_cast<int>(std::lround(Cbc_getObjValue(model.get())));
  return Cost{objective / kSwitchCost, objective % kSwitchCost};
}

Cost compute_plan_cost(const Fleet& fleet) {
  const Plan plan = plan_consolidation(fleet);
  Cost cost{static_cast<int>(fleet.switches.size() - plan.vacated_switches.size())};
  for (const Move& move : plan.moves) {
    for (const Index host : move.replicas) {
      cost.copy_count += std::ranges::count(fleet.vswitches[move.vswitch].replicas, host) == 0;
    }
  }
  return cost;
}

TEST(OptimumTest, ConsolidationIsCloseToTheOptimumOfSmallSites) {
  Cost planned_total;
  Cost optimal_total;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const Fleet fleet =
        make_random_fleet({.machines_per_site = 4, .vswitch_count = 5, .utilization = 0.36}, seed);
    const Cost planned = compute_plan_cost(fleet);
    const std::optional<Cost> solution = solve_consolidation(fleet);
    if (!solution) {
      EXPECT_EQ(planned.copy_count, 0) << seed;
      continue;
    }
    const Cost& optimal = *solution;
    // A plan below the optimum would have broken a constraint.
    EXPECT_GE(planned.switch_count, optimal.switch_count) << seed;
    EXPECT_LE(planned.switch_count, optimal.switch_count + 1) << seed;
    planned_total.switch_count += planned.switch_count;
    planned_total.copy_count += planned.copy_count;
    optimal_total.switch_count += optimal.switch_count;
    optimal_total.copy_count += optimal.copy_count;
  }
  std::cout << "switches: " << planned_total.switch_count << " planned, "
            << optimal_total.switch_count << " optimal; copies: " << planned_total.copy_count
            << " planned, " << optimal_total.copy_count << " optimal\n";
  EXPECT_GT(optimal_total.switch_count, 60);
  EXPECT_LE(planned_total.switch_count, optimal_total.switch_count * 105 / 100);
  EXPECT_LE(planned_total.copy_count, optimal_total.copy_count * 3 / 2);
}

}  // namespace
}  // namespace zinnia::planner::optimum_test
